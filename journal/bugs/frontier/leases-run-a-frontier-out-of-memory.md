# Leases ran a frontier out of memory

Date: 2027-01-10. Status: fixed.

**Found by** an independent check of the frontier, on 0.4.0. 135,000 leases with long terms failed it under `--memory 400m`, and again after `resume`. So did 108,000 crawls.

**Cause.** Each lease stays on the heap with its queue, and so does each crawl. Nothing counted them.

**Fix.** A partition is told its part of a quarter of the heap. Beyond three quarters of that it leases nothing, and a call that so gets no URL says why. Beyond the rest it refuses new crawls.

**Test.** `SmallMemoryTest.leasesStopAtTheirRoomAndGoOnAsTheyAreCompleted` and `newCrawlsAreRefusedAtTheirRoomAndTheOthersGoOn`, and the case of this name.

**Cost.** Under `--memory 400m` a worker holds about 32,000 leases of one URL a host, where it used to hold four times as many before it failed. A worker that takes over partitions takes their leases whatever its room. **Affected:** no result.
