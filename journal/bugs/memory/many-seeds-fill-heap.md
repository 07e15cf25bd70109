# Millions of seeds filled the heap

Date: 2027-01-06. Status: fixed.

**Found by** a developer, by reading the code, and shown as `many-seeds-fill-heap`. With 3 million seeds and `--memory 128m`, PageRank failed for memory, and did not say how many workers it needed. It wrote nothing.

**Cause.** The seeds were read into two hash tables that nothing reserved.

**Fix.** Nothing is reserved, so no job is refused that ran before. Seeds are marked in the array that will hold the ranks, as [earlier ranks are](pagerank-start-fills-heap.md), and then kept as one bit a page.
Only those that the graph lacks go into a hash table, to be counted, and only one for every 512 bytes of the least heap at a time.

**Tests.** `LocalFilesIT.seedsNeedNoMemoryOfTheirOwn`, and `PageRankTest.exactlyTheListedPagesAreSeeds` for the bits.

**Cost.** One more pass, and a remote read for each seed. Each slice of absent seeds takes three passes and reads the list again: that is once for up to 16 million with a heap of 8 GiB. The time was not measured.
The program has changed, so a job with `--seeds` that is under way at the upgrade is refused with a message that says so, and must be run again. That was tried on real processes, with jobs of a984cfef and 13fc7636. **Affected:** no results.
