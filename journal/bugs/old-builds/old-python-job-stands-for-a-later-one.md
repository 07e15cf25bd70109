# An old Python `Job` read and updated a later job of its name

Date: 2027-01-06. Status: fixed.

**Found by** the independent review of 13fc7636, by reading. `Job.status`, `Job.events` and `Job.table` went by name alone.

**Cause.** A call to a job could not say which job of that name it meant.

**Fix.** A call may carry the job's `submission`, and the leader refuses it for any other. The HTTP API takes that as a parameter. A `Job` that `Cluster.run` returned sends it, and so does a frontier's gateway.
`status` and `events` compare the submission after each read.

**Tests.** `test_stopped_job_neither_reads_nor_updates_its_successor` in the Python package, and `LastCallsTest.callThatIsMeantForAnEarlierJobOfThatNameIsRefused`.

**Cost.** One more request for each `status` and each page of events. **Affected:** updates through an old `Job` counted in the later job.
