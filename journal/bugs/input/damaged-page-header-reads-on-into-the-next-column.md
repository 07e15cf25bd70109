# A damaged page header made the reader go on into the next column

Date: 2027-01-10. Status: fixed.

**Found by** an independent check of the fix for [usual row groups](../memory/usual-parquet-row-groups-run-the-load-out-of-heap.md). No release had it. One changed bit made a page pass for an index, and all ranks were wrong.

**Cause.** The reader went on until it had counted enough values, and the next column's pages have sound checksums.

**Fix.** A page must begin within its column's chunk.

**Test.** The case of this name.

**Cost.** None.
