# Changes to a saved graph with names filled every heap

Date: 2027-01-06. Status: fixed.

Found by the independent review of 13fc7636, in the case `saved-graph-changes-fill-every-heap`: 15 million new names ran every worker out of
heap, however many there were.

**Cause.** Every worker held the whole renumbering of the saved names on its heap, and fetched all its parts at once.

**Fix.** `StepFunction` keeps its breakpoints in pages of a temporary file, of which a third of the heap stays in memory, and fetches a
few parts at a time. Its index, of 4 bytes for 256 names, stays on the heap.

**Test.** `StepFunctionTest`.

**Cost.** Beyond that third, renumbering an id may read from a file, [which can be very slow](../memory/renumbering-reads-disk-for-each-link.md).

**Earlier results affected.** None: the job failed, and wrote nothing.
