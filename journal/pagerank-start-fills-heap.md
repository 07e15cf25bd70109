# `pagerank --start` fills the heap

Date: 2027-01-06. Status: open.

**Found by** the independent review of 13fc7636, as `pagerank-start-fills-heap`. The job runs out of heap at two thirds of the stated limit, and writes nothing.

**Cause.** The earlier ranks are read into a hash table that nothing reserves.

**Tried, and undone.** Reserving 64 bytes a vertex made the case hold, by a clear refusal. A tester of that fix then found `pagerank-start-refuses-jobs-that-ran`:
2 million pages with 1,000 earlier ranks no longer ran in 400 MiB. The reservation must follow the number of earlier ranks, or those must go to a dense table.
