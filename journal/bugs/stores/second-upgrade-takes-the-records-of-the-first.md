# A second upgrade took the records of the first

Date: 2027-01-10. Status: fixed.

**Found by** an independent check of 0.4.0. A cluster was upgraded, went back to 0.3.0 from backups, confirmed an update and published a table. At the next upgrade its intact controllers took the records that the first had left in the store. The counter read 1 and not 11, and the workers deleted all 24 files.

**Cause.** Records that were not among the controllers' ancestors were taken for later ones. The import then began a new lineage, which every worker's mark seemed to precede.

**Fix.** Records now have [one order](../../decisions/order-of-records.md). Diverged ones wait for an operator, and those that lose are set aside. An import keeps its lineage.

**Cost.** Such a cluster waits for `accept-records`. Workers' marks gain a field.

**Tests.** `RecordHistoriesTest.recordsThatHaveDivergedFromTheStoresAreNotReplaced`, `RecordHistoriesTest.recordsThatAnOperatorDecidesAgainstAreSetAside`, and the case `second-upgrade-takes-the-records-of-the-first`.
