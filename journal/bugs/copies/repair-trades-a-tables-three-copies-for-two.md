# A repair traded a table's three copies for two

Date: 2027-01-10. Status: fixed.

**Found by** an independent check of 0.4.0, as `repair-trades-a-tables-three-copies-for-two`. Two of four workers were off. Their good copies were struck for one on a live worker, and the loss of the two live disks then destroyed the table.

**Cause.** For a table, a copy on a worker that had been silent for 10 s counted for nothing, and a repair asked no controller.

**Fix.** Tables are repaired by the rule for updates: [the one count](../../decisions/one-count-of-copies.md). A controller takes the third copy. Without one the file stays as it is, until a worker comes or the lost ones are drained.

**Cost.** Such a file may have one live copy for that long.

**Tests.** `LostWorkersTest.repairBesideTwoLostWorkersKeepsTheirCopiesOfATableWithoutAThirdDisk`.
