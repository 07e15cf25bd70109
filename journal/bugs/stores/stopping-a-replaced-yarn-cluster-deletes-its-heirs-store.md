# Stopping a replaced YARN cluster deleted its heir's store

Date: 2027-01-10. Status: fixed.

**Found by** an independent check of the operator's tools. A cluster was moved off YARN with `--from-store`. `yarn down` advised `--discard`, and that deleted the store, which was all that the new cluster had.

**Cause.** The command never asked who owned the records.

**Fix.** `yarn down` leaves a store that another cluster uses, and needs no `--discard` then. `yarn up` refuses to take it back.

**Cost.** None.

**Tests.** `RecordHistoriesTest.storeIsKnownToBeInUseByTheHeirEvenAfterThatHasLeftIt`, and the case `stopping-a-replaced-yarn-cluster-deletes-its-heirs-store`.
