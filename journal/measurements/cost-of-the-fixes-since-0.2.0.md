# What the fixes since 0.2.0 cost

Date: 2027-01-09. Status: standing.

356f5e24 and 2b830374 ran in turn, three times each, on an otherwise idle machine of 32 cores. Each run had a new cluster of three controllers and four workers of four threads. The store was a directory on the same disk.
The table has medians, with ranges in brackets.

| | 356f5e24 | 2b830374 |
|---|--:|--:|
| PageRank, seconds | 12.8 (12.2 to 14.9) | 12.1 (11.4 to 12.3) |
| PageRank again with `--store`, on the now warm cluster | 9.6 (9.3 to 9.9) | 9.7 (9.4 to 9.8) |
| One update of `counters`, ms | 22.5 (21.8 to 24.6) | 24.0 (23.6 to 25.2) |
| The same with `--store` | 23.1 (22.4 to 24.7) | **35.8** (35.0 to 37.4) |

Only an update with a store is measurably slower, since it now waits for the store. A remote store will add more; that was not measured. An earlier comparison, of d0e15d00 and from a Java client, gave 54 ms against 33.

PageRank read the output of `generate graph --shape sites --links 200M --ids urls --rows --output-format parquet`, ran 30 rounds, saved every five and wrote Parquet. An update's time is the median of 200 in a row from one Python client, after 50 to warm up.

## k-means, and PageRank under faults

356f5e24 and 04b054cc ran in turn on the same kind of machine, three times each. The faults are rows of `bench/churn`, with 600M links and 12 workers; T is the job's time without a fault.

| Seconds | 356f5e24 | 04b054cc |
|---|--:|--:|
| k-means: 10M vectors of 128 numbers, k = 256, five rounds | 12.1 to 15.4 | 14.3 to 16.4 |
| T | 22 to 30 | 28 |
| A notice every T/4 | 47, 62, and one unfinished | 56 to 59 |
| A kill every T/10 | Round 8 of 30 at 4 T | Round 23 at 4 T |

The ranges overlap, so these show no cost, though k-means may be slower. Four of the six runs reached the benchmark's time limit before their last row, which therefore has one run of each.
