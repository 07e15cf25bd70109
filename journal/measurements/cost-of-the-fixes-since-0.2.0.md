# What the fixes since 0.2.0 cost

Date: 2027-01-09. Status: standing.

356f5e24 and d0e15d00 ran in turn, three times each, on an otherwise idle machine of 32 cores. Each run had a new cluster of three controllers and four workers of four threads. The store was a directory on the same disk.
The table has medians, with ranges in brackets.

| | 356f5e24 | d0e15d00 |
|---|--:|--:|
| PageRank, seconds | 14.4 (14.2 to 14.9) | 14.4 (12.9 to 14.7) |
| PageRank again with `--store`, on the now warm cluster | 11.5 (10.6 to 12.0) | 11.1 (10.3 to 11.5) |
| One update of `counters`, ms | 29 (23 to 34) | 31 (26 to 33) |
| The same with `--store` | 33 (22 to 35) | **54** (51 to 56) |

Only an update with a store is measurably slower, since it now waits for the store. A remote store will add more; that was not measured.

PageRank read the output of `generate graph --shape sites --links 200M --ids urls --rows --output-format parquet`, saved every five rounds and wrote Parquet. An update's time is the median of 200 in a row from one Java client, after 50 to warm up.
