# An heir that was given an earlier store halted for good

Date: 2027-01-10. Status: fixed, before any release.

**Found by** an independent check of [the order of records](../../decisions/order-of-records.md). A cluster moved from one store to another, and its heir was given the first.

**Cause.** The predecessor's owner's file, which now stays, passed for a fence.

**Fix.** Where a cluster with records has never been, another's name fences it only over records that it lacks and that were not left.

**Cost.** At most one more record or listing when a store changes.

**Tests.** `RecordHistoriesTest.heirMovesToAStoreThatItsPredecessorHasLeft`, and the case `heir-that-is-given-an-earlier-store-halts-for-good`.
