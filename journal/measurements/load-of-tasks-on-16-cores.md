# The load of tasks on 16 cores

Date: 2027-01-08. Status: standing.

**The question.** Does [the load of tasks](../decisions/load-as-tasks.md), with [names in buckets](../decisions/names-in-buckets.md), reach 2.2, 1.8 and 1.3 times the speed of 05501d78? **It reaches none of them.**

cb8c4076 ran in turn with 05501d78, on a 32-core AMD EPYC VM that ran nothing else. Its host grew quieter during the runs, which favours the new build, since that always ran second.

```sh
tessera generate graph --links 500M --compression zstd --shape sites --seed 81431 --ids urls --rows --output sites
tessera generate graph --links 500M --compression zstd --shape crawl --seed 81432 --ids urls --rows --output crawl
tessera generate graph --links 500M --compression zstd --shape crawl --seed 81433 --output pairs
taskset -c 0-15 tessera run pagerank --workers 4 --threads 4 --checkpoint-every 5 --input INPUT [--ids text --rows] --output-format parquet --output out
```

Each cell has the seconds of the three runs, in order. All six outputs of each input had the same digest of ids and ranks' bits.

| Input | Build | Whole process | Processor | Load | Median round | Output |
|---|---|---|---|---|---|---|
| `sites`, URLs | Old | 46.9, 37.7, 31.4 | 622, 518, 427 | 35.6, 26.9, 23.6 | 0.095, 0.086, 0.068 | 5.9, 6.0, 3.9 |
| | New | 33.6, 28.3, 24.2 | 442, 373, 326 | 24.6, 21.0, 17.8 | 0.087, 0.072, 0.068 | 4.0, 3.1, 2.6 |
| `crawl`, URLs | Old | 48.4, 47.2, 40.3 | 629, 626, 524 | 33.4, 32.4, 27.9 | 0.230, 0.243, 0.223 | 5.2, 4.6, 3.5 |
| | New | 45.3, 45.8, 34.0 | 592, 582, 453 | 32.1, 30.1, 22.7 | 0.210, 0.250, 0.197 | 4.6, 5.3, 3.1 |
| Numbered pairs | Old | 16.2, 16.0, 11.4 | 192, 194, 139 | 7.0, 7.2, 5.0 | 0.143, 0.152, 0.104 | 2.0, 1.9, 1.4 |
| | New | 13.3, 13.8, 13.1 | 167, 170, 161 | 6.1, 6.7, 6.3 | 0.124, 0.127, 0.122 | 1.3, 1.1, 1.1 |

Only `sites` gains clearly: 1.30 to 1.40 times in each pair. The other medians lie within the old build's range. In the quietest pair, numbers were **slower**, at 0.87 times the speed, which agrees with the runs on four cores.
The seed of `crawl` drew 29% of links that leave their site, the hard end of its range.

## A silent death at 70% of the load

160M `crawl` links as rows of URLs, seed 81434, on 16 workers of one core. All twelve outputs had one digest.

| Build | Without a fault, T | With the death |
|---|---|---|
| Old | 25.1, 25.7, 25.6 s | 1.56, 1.35, 1.28 T |
| New | 25.4, 26.4, 26.3 s | **1.26**, 1.01, 1.02 T |

The aim is 1.2 T, and one run missed it. There the death seems to have fallen in the scan, and in the others after it. Without a fault the new build is 1 to 3% slower on these workers.
