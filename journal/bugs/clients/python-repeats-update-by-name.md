# Python could repeat an update in a later job of the name

Date: 2027-01-06. Status: fixed.

**Found by** a developer, by reading the code. It was not shown on real processes.

**Cause.** A table from `cluster.job(name).table(...)` repeated an unanswered update by the job's name alone. If that job had been replaced meanwhile, the update could count in both.

**Fix.** HTTP's `stamp` now also gives the job's submission, and every repeat names that. Only an update that was certainly refused goes on to a later job.

**Test.** `test_update_by_name_goes_to_one_job_and_to_a_later_one_only_if_refused`. **Cost:** one more request before a table's first update. **Affected:** a job that reused a name within a client's timeout.
