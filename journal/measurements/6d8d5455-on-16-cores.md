# PageRank, k-means and churn of 6d8d5455 on 16 cores

Date: 2027-01-08. Status: standing.

6d8d5455 ran in turn with 05501d78, always second, on an AMD EPYC VM without AVX-512 that ran nothing else. All digests agreed.
**By medians, URLs are 1.52 times as fast and numbers 1.19, against aims of 2.2 and 1.3. K-means takes a fifth longer at k = 16, and as long at 256.**

```sh
tessera generate graph --links 500M --compression zstd --shape crawl --seed 81801 --output pairs
tessera generate graph --links 500M --compression zstd --shape sites --seed 81802 --ids urls --rows --output sites
tessera generate vectors --count 10M --dimensions 128 --seed 81803 --output vectors
taskset -c 0-15 tessera run pagerank --workers 4 --threads 4 --checkpoint-every 5 --output-format parquet --input INPUT [--ids text --rows] --output out
taskset -c 0-15 tessera run kmeans --workers 4 --threads 4 --input vectors --k K --seed 81804 --iterations 20 --output out
```

| Seconds | Build | Whole process | Load | Median round | Median checkpoint | Output |
|---|---|---|---|---|---|---|
| Numbered pairs | Old | 16.0, 14.1, 13.1 | 7.56, 5.91, 5.33 | 0.132, 0.147, 0.151 | 0.312, 0.317, 0.311 | 1.86, 1.48, 1.25 |
| | New | 12.6, 11.8, 11.7 | 5.67, 5.12, 5.34 | 0.128, 0.123, 0.118 | 0.279, 0.283, 0.265 | 0.60, 0.60, 0.60 |
| `sites`, URLs | Old | 37.3, 31.2, 32.1 | 27.7, 23.3, 23.6 | 0.093, 0.073, 0.084 | 0.171, 0.132, 0.175 | 4.80, 3.98, 4.29 |
| | New | 21.1, 21.2, 20.3 | 15.3, 15.4, 14.8 | 0.063, 0.056, 0.054 | 0.146, 0.128, 0.107 | 2.13, 2.25, 2.00 |
| k = 16 | Old | 11.1, 10.1, 10.7 | 1.05, 0.96, 1.10 | 0.197, 0.179, 0.199 | 0.024, 0.024, 0.024 | 0.33, 0.30, 0.26 |
| | New | 12.9, 12.8, 11.8 | 1.44, 1.57, 1.43 | 0.216, 0.209, 0.192 | 0.071, 0.078, 0.094 | 0.34, 0.58, 0.53 |
| k = 256 | Old | 26.1, 25.4, 25.7 | 1.07, 0.99, 1.03 | 0.204, 0.192, 0.187 | 0.070, 0.070, 0.075 | 0.40, 0.32, 0.31 |
| | New | 25.5, 26.4, 20.9 | 1.55, 1.41, 1.32 | 0.204, 0.197, 0.194 | 0.053, 0.049, 0.045 | 0.41, 0.46, 0.59 |

At k = 256, choosing the first centroids is most of the job: 17 s before, and 11 to 16 now.

## Churn

These are single runs of the new build on 16 workers of one core. T is the faster of two runs without faults.

```sh
NUMBERS=1400M URLS=700M ROWS=ROW [STORE=1] taskset -c 0-15 bench/churn/run PACKAGE WORK 81811
```

| | URLs, T = 33.4 s | Numbers, T = 32.8 s | Aim |
|---|--:|--:|--:|
| The other run without faults | 1.76 T; the first, with a slow load of unknown cause | 1.08 T | |
| No fault, with a store | 1.16 | 1.04 | 1.15 |
| A quarter lost at once | 1.62 | 1.45 | 1.4 |
| The same, with a store | 1.53 | 1.55 | |
| One worker at half speed | 1.32 | 1.20 | 1.1 |

All four losses of a quarter went on from round 15. None destroyed the checkpoint, so they do not show that the store rescues one.
