# A store that was too small stopped an earlier job for good

Date: 2027-01-10. Status: fixed.

**Found by** an independent check of [the fix that caused it](workers-delete-the-checkpoint-that-the-stores-records-name.md), as `store-that-is-too-small-stops-an-earlier-job-for-good`. A cluster got a store without room for a job's files. The job waited for it even after the cluster had left it.

**Cause.** The job took the store for good before it had any copy there.

**Fix.** Until its first copy is whole, it follows the cluster to another store, or to none.

**Cost.** Its updates still wait while the cluster keeps that store. A table keeps waiting for room there, which holds nothing up.

**Test.** `LateStoreTest.jobFollowsTheClusterAwayFromAStoreThatNeverTookItsFiles`.
