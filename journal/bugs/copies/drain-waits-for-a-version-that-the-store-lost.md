# A drain waited for a version that workers and store had both lost

Date: 2027-01-09. Status: fixed.

**Who found it.** An independent reading of the journal.

**How it showed.** In the simulator, the drain never returned.

**The cause.** A kept version with a store was never given up.

**The fix.** It is, once the store too has been seen to lack part of the same file. The live version never is.

**The test.** `TableVersionsTest.drainDoesNotWaitForAVersionThatTheStoreHasLostToo`, seen to fail without the fix.

**The cost.** None known.
