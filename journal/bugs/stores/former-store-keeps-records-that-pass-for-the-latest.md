# A former store kept records that passed for the latest

Date: 2027-01-10. Status: fixed.

**Found by** an independent check of 0.4.0. A cluster left a store that was away. Its controller later lost its disk, and was set up with the first setting. It took the old records, and the workers deleted two later tables.

**Cause.** Only the leader that moved knew of the former store, and an import overrode the workers' marks.

**Fix.** The records list each former store until it is marked as left and emptied. Workers remember the last confirmed version, and no import lacks that.

**Cost.** A stored list, and a field in each worker's mark.

**Tests.** `RecordHistoriesTest.storeThatWasAwayWhenItWasLeftIsMarkedByALaterLeader`, `RecordHistoriesTest.workersKeepLostControllersFromAFormerStoreThatHasNoMark`, `RecordHistoriesTest.lostControllersDoNotTakeRecordsThatWerePutBack`, and the case `former-store-keeps-records-that-pass-for-the-latest`. The case now runs `accept-records` to leave the absent store, [as it must](slow-former-store-lifts-the-fence.md), and is otherwise as it was found.
