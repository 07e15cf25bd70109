# Renumbering a saved graph read the disk for each link

Date: 2027-01-06. Status: fixed.

**Found by** a tester of [the fix that caused it](../memory/saved-graph-changes-fill-every-heap.md), as `renumbering-reads-disk-for-each-link`. A job that took 31 s on 13fc7636 was a quarter done after 150 s.

**Cause.** Only an eighth of the heap held the renumbering. Beyond that, each link read a page from a file, past the page cache.

**Fix.** It may take a third. **Test:** `StepFunctionTest`.

**Cost.** A renumbering of over a third of the heap stayed as slow, until it got [a join on disk](renumbering-beyond-the-heap-all-but-hangs.md). **Affected:** no result.
