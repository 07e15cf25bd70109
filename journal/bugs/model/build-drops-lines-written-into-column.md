# A build dropped the lines written into a column

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of 356f5e24, as `build-drops-lines-written-into-column`. Vertices whose lines came before a `BuiltGraph.build` had -1 in the kept column.

**Cause.** A build attaches every input again, which made a new, empty `ColumnKeeper`.

**Fix.** The new keeper takes over the lines of the old.

**Test.** `KeptGraphsTest.columnHasTheLinesFromBeforeAndAfterABuild`. It failed without the fix.

**Cost.** None.
