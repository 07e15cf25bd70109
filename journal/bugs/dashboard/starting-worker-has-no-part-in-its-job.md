# The dashboard said that a starting worker had no part in its job

Date: 2027-01-09. Status: fixed.

**Found** once in a browser, after [an earlier fix](busy-workers-are-called-idle.md), and then reproduced on a made-up cluster.

**Cause.** A worker that had yet to make its tables was treated like one that does not run the job.

**Fix.** Such a worker shows what it is doing, without figures. One that the barrier awaits before it has reported is "not heard from".

**Test.** `PageTest.workerThatHasNoTablesYetHasAPartInItsJob`, seen to fail without the fix.
