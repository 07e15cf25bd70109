# Renumbering a saved graph read the disk for each link

Date: 2027-01-06. Status: fixed.

**Found by** a tester of [the fix that caused it](../memory/saved-graph-changes-fill-every-heap.md), as `renumbering-reads-disk-for-each-link`. A job that took 31 s on 13fc7636 was a quarter done after 150 s.

**Cause.** Only an eighth of the heap held the renumbering. Beyond that, each link read a page from a file, past the page cache.

**Fix.** It may take a third. **Test:** `StepFunctionTest`.

**Cost.** A renumbering of over a third of the heap is still as slow, where 13fc7636 was quick until the heap was full. That is a known issue, which `StepFunctionTest.renumberingBeyondTheHeapDoesNotReadTheDiskForEachFewLinks` shows. Sorting each batch's ids would not mend it: a batch has 32,768 links, and the file about as many pages. Nor would larger batches: by estimate, with a heap of 8 GB, 16 threads and 2 GB in the file, batches that take a sixteenth of the heap still read over 1 KB for each link. A denser encoding would only move the limit. It takes a join on disk, which has not been tried. **Affected:** no result.
