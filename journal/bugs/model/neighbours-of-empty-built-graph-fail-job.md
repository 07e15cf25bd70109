# Neighbours of an empty graph failed the job

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of 356f5e24, as `neighbours-of-empty-built-graph-fail-job`. It failed with a `ClassCastException`.

**Cause.** `Neighbours` asked the empty graph's view for scratch space, which it does not have.

**Fix.** A partition without vertices gets an empty index.

**Test.** `BuiltGraphTest.anEmptyGraphHasNoNeighboursToGather`. It failed without the fix.

**Cost.** None.
