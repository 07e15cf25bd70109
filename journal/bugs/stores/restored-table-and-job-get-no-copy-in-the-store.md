# What was restored got no copy in the store

Date: 2027-01-09. Status: fixed.

**Who found it.** An independent check of durability.

**How it showed.** On a cluster with a default store, a restored table and job were lost with the workers.

**The cause.** `restore` passed no store on.

**The fix.** It takes the cluster's, or its own `--store`, and returns once that has a copy.

**The test.** `ConfirmationTest.restoredJobAndTableOutliveEveryWorker`, which failed without the fix.

**The cost.** A restore takes one more copy.
