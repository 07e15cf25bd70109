# What the fixes since 0.2.0 cost

Date: 2027-01-09. Status: standing.

356f5e24 and 6223eb88 ran in turn, three times each, on an otherwise idle machine of 32 cores. Each run had a new cluster of three controllers and four workers of four threads. The store was a directory on the same disk.
The table has medians, with ranges in brackets.

| | 356f5e24 | 6223eb88 |
|---|--:|--:|
| PageRank, seconds | 12.7 (12.5 to 15.1) | 13.5 (13.3 to 14.0) |
| PageRank again with `--store`, on the now warm cluster | 10.8 (9.9 to 11.3) | 10.6 (10.4 to 11.1) |
| One update of `counters`, ms | 23.2 (21.5 to 25.6) | 24.9 (24.5 to 26.9) |
| The same with `--store` | 24.0 (22.2 to 24.8) | **39.6** (38.8 to 40.8) |

Only an update with a store is measurably slower, since it now waits for the store. A remote store will add more; that was not measured. Earlier comparisons gave 36 ms against 23 for 2b830374, and 54 against 33 for d0e15d00, from a Java client.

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
