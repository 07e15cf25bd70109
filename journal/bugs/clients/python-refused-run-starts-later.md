# A run that Python reported as refused started later

Date: 2027-01-06. Status: fixed.

**Found by** a tester of the clients, as `python-refused-run-starts-later`. A submission waited at a paused standby, and its repeat was refused elsewhere. Python raised `BadRequest`. When the standby woke, the job started and replaced newer output.

**Cause.** The client let a refusal of a submission speak for its earlier attempts, although one may still be on its way.

**Fix.** Any refusal after an unanswered attempt is `OutcomeUnknown`. A controller also [drops a request whose client has gone](delayed-update-counts-in-later-job.md).

**Test.** `test_submission_that_is_still_on_its_way_is_not_reported_as_refused`.

**Cost.** A bad submission that meets a controller's failure raises `OutcomeUnknown`, with the refusal's message. **Affected:** the output of such a job.
