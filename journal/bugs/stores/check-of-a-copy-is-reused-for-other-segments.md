# The check of a store's copy was reused for other segments

Date: 2027-01-10. Status: fixed.

**Found by** `StoreFallbackTest.batchJobWithABadCopyWaitsForItsHolders`, when an unrelated change shifted the simulator's timing.

**Cause.** Six of seven dead workers were noticed first, and `StoreCheck` read the segments that replace their files. A tick later the seventh was noticed, and more segments of the same file were needed.
The check compared only the lists of files, and so called those intact too. The job gave up its checkpoint for a damaged copy, and started from its input, though the holders were back 8 s later.

**Fix.** A check is of segments, not files.
