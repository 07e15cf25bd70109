# A mount that was late on every machine failed a job that had not loaded

Date: 2027-01-06. Status: fixed.

**Found by** a tester of the fixes, as `late-mount-fails-job-that-has-not-loaded`. After a loss of power, a job that was queued or in its first load failed at once with "is not the same directory", if its output was mounted some seconds after the nodes started.

**Cause.** Before the first load, an output that no worker sees was taken for one that is not shared.

**Fix.** If an earlier leader accepted the job, that counts as an outage, for which it waits up to 150 s.

**Test.** `JobFateTest.jobThatHasNotLoadedWaitsForItsOutputAfterALossOfPower`. **Cost:** after a change of leader, an output that really is not shared is reported that much later. **Affected:** no results or data.
