# The upgrade gave no store to a job that began under 0.1.0, nor to a batch job

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of the operator's tools. A serving job that began under 0.1.0 and ran on under 0.2.0 had no store after the upgrade, and was lost with the workers. A batch job that spanned the upgrade published its table without one.

**Cause.** The upgrade passed over batch jobs, and over every job that 0.1.0 had admitted. The entry of such a job may hold the only safe copy of its jar, which writing it again would drop.

**Fix.** Every job that may run again gets the store. That is recorded under a key of its own, which each leader applies to the job's entry in memory, until the entry has been written for another reason.

**Test.** `ConfirmationTest.upgradeGivesTheClustersStoreToAJobThatBeganBeforeThereWereStores` and `batchJobThatSpansTheUpgradePublishesInTheClustersStore`, and the case of this name. All failed without the fix.

**Cost.** Those jobs now wait for the store, as new ones do.
