# Old controllers that left a store deleted its later records

Date: 2027-01-10. Status: fixed, before any release.

**Found by** an independent check of [the order of records](../../decisions/order-of-records.md). A controller's disk went back in place, and the cluster was given another store at the same start. It deleted the only later records.

**Cause.** Leaving a store asked only for its owner.

**Fix.** It also compares the records there, does not leave later ones unasked, and never deletes them.

**Cost.** At most one more record or listing when a store changes.

**Tests.** `RecordHistoriesTest.controllersThatWentBackDoNotLeaveAStoreThatHasLaterRecords`, and the case `old-controllers-that-leave-a-store-delete-its-later-records`.
