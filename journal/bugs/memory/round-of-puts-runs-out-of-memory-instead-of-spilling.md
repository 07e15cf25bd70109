# A round of puts ran out of memory instead of spilling

Date: 2027-01-10. Status: fixed.

**Found by** an independent check of the core, on 0.4.0. 20M puts into 256 partitions failed on a heap of 512 MiB. Updates, or 32 partitions, did not.

**Cause.** The collector gives a large array whole regions. That waste was counted as if all pending writes lay in 64 arrays, but puts, removals and rows each lie in one.

**Fix.** Each kind of write is counted by its own number of arrays. That alone left the case failing: all maps doubled between two counts. A map of puts or removals is now counted as it doubles.

**Test.** `SpillTest.pendingWritesCountAsTheRegionsThatTheyTake`, and the case of this name.

**Cost.** Such rounds spill sooner. **Affected:** no result.
