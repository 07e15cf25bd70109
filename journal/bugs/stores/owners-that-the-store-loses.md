# Lost or old owners' files misled an heir

Date: 2027-01-10. Status: fixed.

**Found by** reading the code of 0.4.0. If the store had lost `owners/`, a start from it began at generation 1, and older records stayed the latest. An heir that was given an old mirror of its store halted for good.

**Cause.** Generations were counted from the owners alone, and any other cluster's name was taken for a fence.

**Fix.** A new owner also outranks the latest log. Another cluster's name over records that this one descends from, in a store where it has never been, only waits for `accept-records`.

**Cost.** None.

**Tests.** `RecordHistoriesTest.heirOutranksRecordsWhoseOwnersTheStoreHasLost`, `RecordHistoriesTest.heirThatIsGivenAnOldMirrorOfItsStoreIsNotReplaced`.
