# More memory made a graph with uneven vertices fail

Date: 2027-01-06. Status: fixed.

Found by the independent review of 13fc7636, in the case `uneven-vertices-refused-with-more-memory`: a job ran with 230 MB and was refused
with 320 MB.

**Cause.** The vertices were counted by worker only if 2.5 even shares would not fit. Vertices without edges cost little work, so one worker
could get many more.

**Fix.** They are counted whenever one worker could not hold them all.

**Test.** `GraphTableTest.verticesWithoutEdgesAreSharedOutIfOneWorkerHasNoRoomForThem`.

**Cost.** Most large loads take one more step, which reports up to 131,072 ids. Not measured.

**Earlier results affected.** None: the job failed, and wrote nothing.
