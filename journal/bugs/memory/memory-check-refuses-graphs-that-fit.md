# The first check of memory refused graphs that fit

Date: 2027-01-06. Status: fixed.

Found by the independent review of 13fc7636, in the case `memory-check-refuses-graphs-that-fit`: a graph was refused for having more workers
than partitions, and for removed ids that were no vertices.

**Cause.** The memory for numbering a partition was multiplied by workers over partitions, even above 1. The ids of `--removed` were sampled
as vertices.

**Fix.** The factor is at most 1, and those ids are not sampled.

**Test.** `GraphTableTest.workersWithoutPartitionsDoNotMakeAGraphNeedMore` and `LimitsTest.removedIdsThatAreNoVerticesNeedNoRoom`.

**Cost.** None.

**Earlier results affected.** None: the job failed, and wrote nothing.
