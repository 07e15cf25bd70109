# A late store let restored controllers serve old data

Date: 2027-01-10. Status: fixed.

**Found by** an independent check of 0.4.0. Every node was put back from a backup, and the store was mounted late. After 2 s the leader began as a fork, answered 1 where 11 was confirmed, and wrote records under the bare mount point.

**Cause.** Two seconds without the store counted as its having no later records. The fork then had another name there, and never looked again.

**Fix.** Controllers on copied disks wait until they have seen their store, and the records of earlier copies there. A new fork needs the mount that its original had.

**Cost.** A copy whose store is away, or that is given another, waits for it or for `accept-records`.

**Tests.** `RecordHistoriesTest.copyOfTheControllersWaitsUntilItHasSeenItsStore`, `RecordHistoriesTest.backupThatIsRestoredAgainWaitsForTheRecordsOfItsFirstCopy`, and the case `late-store-lets-restored-controllers-serve-old-data`.
