# A brief outage of S3 let restored controllers drop updates

Date: 2027-01-10. Status: fixed.

**Found by** an independent check of 0.4.0. Every node was put back from a backup, and S3 answered 503 for 20 s. The cluster confirmed 100 on top of the old 1, and the confirmed 10 was lost.

**Cause.** Two seconds without the store counted as its having no later records. The fork then had another name there, and never looked again.

**Fix.** Controllers on copied disks wait until they have seen their store, and the records of earlier copies there. A new fork needs the mount that its original had.

**Cost.** A copy whose store is away, or that is given another, waits for it or for `accept-records`.

**Tests.** `RecordHistoriesTest.copyOfTheControllersWaitsUntilItHasSeenItsStore`, `RecordHistoriesTest.backupThatIsRestoredAgainWaitsForTheRecordsOfItsFirstCopy`, and the case `brief-s3-outage-lets-restored-controllers-drop-updates`.
