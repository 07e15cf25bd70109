# Records of small blocks filled the heap

Date: 2027-01-06. Status: fixed.

Found by the independent review of 13fc7636, in the case `many-edges-fill-heap-with-block-records`: 340 million edges ran a small heap out
of memory while loading.

**Cause.** A small heap makes the chunks of `TargetBuckets` small, and each chunk on the disk had a record on the heap.

**Fix.** The records go to the file too, 64 in a block (`LocalFile.BlockList`). Larger blocks, of rows and of the finished layout, still
have a record each.

**Test.** `LocalFileTest.aListOfBlocksOnTheDiskKeepsNoneOfTheirRecords`.

**Cost.** 16 bytes of temporary file for each chunk. Not measured.

**Earlier results affected.** None: the job failed, and wrote nothing.
