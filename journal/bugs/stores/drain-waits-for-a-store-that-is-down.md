# A drain waited for a store that was down

Date: 2027-01-09. Status: fixed.

**Who found it.** An independent check of the operator's tools.

**How it showed.** `drain` had not returned after 90 s, although three other workers held everything.

**The cause.** A copy to the store that could not end kept its old checkpoint pinned.

**The fix.** It turns to the latest checkpoint if that spares a leaving worker. Turning at every checkpoint would starve it on a busy job.

**The test.** `StoreTest.drainDoesNotWaitForAStoreThatRefusesWrites`, which failed without the fix. The case had updates acknowledged during the outage, and was replaced.

**The cost.** None.
