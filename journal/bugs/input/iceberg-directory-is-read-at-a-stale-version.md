# An Iceberg table's directory was read at a version that its files spoke against

Date: 2027-01-09. Status: fixed.

**Found** by reading the code, and shown by tests. A dropped table with higher numbers won over its successor, and `v8` over a later `00000` of a catalog.

**Cause.** The highest number won, unless two files had that number or the number 0.

**Fix.** Every other line of commits must be of the same table and older, or withdrawn. A whole commit that never reached the catalog is still read; [the decision](../../decisions/pinned-tables.md) says why.

**Test.** `TableLogsTest.droppedTableWithHigherNumbersIsNotTakenForItsSuccessor`, `tableThatMovedIntoACatalogIsReadAtTheCatalogsCommit` and `commitThatItsWriterWithdrewLosesToItsRivalAndIsNeverRead`, seen to fail without the fix. They rename files as a catalog would; no catalog ran.

**Cost.** A file of metadata is read for each commit that lost a race and was left behind.
