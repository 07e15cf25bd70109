# A refused `--rerun` cancelled the running job

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of 356f5e24.

**How it showed.** The call raised `BadRequest`, which means that nothing changed, but the job was cancelled.

**Cause.** The client cancelled before the new job was checked.

**Fix.** The leader cancels, after a dry run of the new job's admission. That [includes its output and stores](rerun-refused-for-its-output-cancels-running-job.md).

**Test.** `RetriesTest.runningJobIsCancelledOnlyForOneThatPassesItsChecks`, seen to fail with a leader that cancels although the dry run refuses.

**Cost.** Such a job is admitted twice.
