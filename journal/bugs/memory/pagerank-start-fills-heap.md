# `pagerank --start` filled the heap

Date: 2027-01-06. Status: fixed.

**Found by** the independent review of 13fc7636, as `pagerank-start-fills-heap`. The job ran out of heap at two thirds of the stated limit, and wrote nothing.

**Cause.** The earlier ranks were read into a hash table that nothing reserved, since some are of pages that have gone.

**Tried, and undone.** Reserving 64 bytes a vertex gave a clear refusal. A tester of that fix then found `pagerank-start-refuses-jobs-that-ran`: 2 million pages with 1,000 earlier ranks no longer ran in 400 MiB.

**Fix.** The hash table is gone. A first pass marks tonight's pages in the array that the job already had. Readers ask which ids are marked, and send only those ranks. Both cases hold.

**Test.** `LocalFilesIT.earlierRanksNeedNoMemoryOfTheirOwn`.

**Cost.** One more pass, and a remote read for each earlier rank; not measured. The program has changed, so a job with `--start` or `--start-table` that is under way at the upgrade must be run again. **Affected:** no results.
