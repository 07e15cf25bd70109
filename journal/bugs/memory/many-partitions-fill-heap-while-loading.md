# Many partitions filled the heap while loading

Date: 2027-01-06. Status: fixed.

Found by the independent review of 13fc7636, in the case `many-partitions-fill-heap-while-loading`: three links in 4,096 partitions ran out
of heap.

**Cause.** Each partition kept a histogram of 32 KiB, and for jobs that follow edges a buffer of up to 32 KiB.

**Fix.** A worker's partitions share one histogram, and a partition has a buffer only while it is built.

**Test.** `SourcesTest.partitionsShareOneHistogramOfDegrees`.

**Cost.** None.

**Earlier results affected.** None: the job failed, and wrote nothing.
