# Almost sorted input loaded for ever

Date: 2027-01-06. Status: fixed.

**Found by** the independent review of 13fc7636, as `almost-sorted-input-loads-forever`. Sorted rows with one in a thousand out of place kept a load going until the disk was full.

**Cause.** `StoredRows` sorted neighbouring blocks together until few enough of them overlapped. A row that came far too early stayed in its group's last block, which then overlapped as much as before.

**Fix.** A multiway merge sort. The blocks are split into runs that do not overlap, and each pass merges as many runs as fit in memory, and at least two. So there are at most log2(runs) passes.

**Test.** `StoredRowsTest.sortedRowsWithSomeThatComeTooEarlyAreMergedInAFewPasses`.

**Cost.** None was measured. Only a partition whose blocks overlap by more than a merge can hold takes this path. **Affected:** no result.
