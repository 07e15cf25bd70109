# The main job beside its peers

Date: 2027-01-10. Status: standing.

How fast is the main job on one machine, beside Spark, DuckDB with SciPy, 0.3.0 and the first version?

From URLs to Parquet, abaa1f031 was **18 times as fast as Spark** at 250M links. It was **5 times as fast as DuckDB with SciPy** at that size, and 9.5 times at 500M.
It is under twice as fast in these cases:

- It is no faster than 0.3.0. Its medians are 11% and 3% longer, and the ranges overlap.
- At 30M links DuckDB with SciPy was faster, in one run of each: 5.6 s against 6.4.
- On numbered links it is only 1.1 to 1.3 times as fast as the first version, and it loads `rmat` more slowly.

## Method

Each of the two tables is from a fresh AMD EPYC VM with 32 cores and 128 GiB, which ran nothing else. Times are seconds for a whole process that runs 30 rounds. The systems took turns, three times.
Tessera ran as a trained package on 4 workers of 8 threads, with TLS and a checkpoint every 5 rounds.

The versions are Temurin 25.0.3, Spark 4.3.0, Python 3.12.15, DuckDB 1.5.1, SciPy 1.18.1 and NumPy 2.5.4.

## From URLs to Parquet

    HEAP=90g bench/peers/run WORK 250M 902761 OLD duckdb NEW spark

The input is `sites` with a new seed, as rows of URLs in 64 zstd files, in the page cache. The 250M links join 22.3M URLs in 1.9 GB, and the 500M join 43.7M in 3.7 GB.
An untimed run of abaa1f031 made each answer first, in 15.9 and 19.6 s. Each turn ran 0.3.0 at both sizes, then DuckDB, then abaa1f031, and then Spark.

| Links | System | Runs | Median | Over abaa1f031 | Largest distance |
|--:|---|--:|--:|--:|--:|
| 250M | abaa1f031 | 11.5, 10.4, 14.0 | 11.5 | | 1.4e-14 |
| 250M | 0.3.0 (8e82dd9b) | 12.3, 10.3, 9.8 | 10.3 | 0.90 | 2.3e-14 |
| 250M | DuckDB and SciPy | 64.5, 58.4, 56.8 | 58.4 | 5.1 | 1.3e-11 |
| 250M | Spark GraphX | 209.4, 188.5, 202.7 | 202.7 | 17.6 | 1.4e-5 |
| 500M | abaa1f031 | 16.0, 14.7, 19.2 | 16.0 | | 2.0e-14 |
| 500M | 0.3.0 (8e82dd9b) | 17.9, 15.5, 14.8 | 15.5 | 0.97 | 1.3e-14 |
| 500M | DuckDB and SciPy | 152.6, 147.5, 178.2 | 152.6 | 9.5 | 2.5e-11 |

Every output has the same ids as the answer. The distance is the sum of the ranks' differences, with each side scaled to a sum of 1. Scaling alone leaves about 1e-14.

The host disturbed the third turn. The cores waited 368 s for it while 0.3.0 and DuckDB ran, and 733 s while abaa1f031 and Spark ran, against 2 to 39 s in the other turns.
We cannot tell which runs bore that. In the first two turns, abaa1f031 took between 11% less and 0.4% more than 0.3.0.

Spark loaded in 77 to 91 s, and its median round took 2.8 to 3.0 s. Its temporary files grew to 42 GiB, of 69 free, so it was not tried at 500M.

### Tuning Spark

At first the links stayed where the last join had left them. We tried other placements on 30M links with seed 5, once each and in this order. The script now places them by site.

| Links placed by | Partitions | Whole job | Load | Median round | Temporary files, GiB |
|---|--:|--:|--:|--:|--:|
| Target | 32 | 75.6 | 27.5 | 0.94 | 8.7 |
| Source | 32 | 53.7 | 19.7 | 0.68 | 7.3 |
| The source's site | 32 | 44.1 | 17.1 | 0.44 | 5.0 |
| The source's site | 96 | 72.9 | 23.0 | 1.12 | 5.3 |

Earlier figures for Spark on URLs are from before this change. The runs of Tessera and DuckDB at 30M were on this input, and Tessera's was the first job on its VM.

### What is unequal

- The peers save no checkpoints, use no TLS, and run in one process. They add plain doubles, where Tessera's sums are exact.
- Tessera's packages have start-up caches. Spark takes 5 to 7 s to start.
- GraphX does not pass on the rank of pages without links, so its ranks only tend to the same values.
- We wrote the peers' programs, and have tuned Tessera for this job far longer. Spark was tuned only at 30M links.
- DuckDB with SciPy left most cores idle: fewer than 9 were busy on average, even with the runs of 0.3.0 counted in. A better program could narrow the gap.

## Numbered links, against the first version

    tessera generate graph --shape SHAPE --links 500M --seed 640217 --output links
    tessera run pagerank --input links --output ranks --workers 4 --threads 8 --checkpoint-every 5 --events events

Both versions read the same 8 GB of plain text, and wrote text. [b1c18ac](baseline.md) already had the parallel loader and the precomputed edge layout.

| Shape | Commit | Runs | Median | Load | Median round |
|---|---|--:|--:|--:|--:|
| `web` | b1c18ac | 13.8, 13.5, 13.2 | 13.5 | 4.0, 4.1, 3.9 | 0.191, 0.195, 0.185 |
| `web` | abaa1f031 | 10.0, 10.0, 10.1 | 10.0 | 3.8, 3.8, 3.7 | 0.115, 0.114, 0.118 |
| `rmat` | b1c18ac | 15.7, 16.3, 15.9 | 15.9 | 5.1, 5.0, 5.0 | 0.252, 0.261, 0.253 |
| `rmat` | abaa1f031 | 14.4, 14.8, 14.3 | 14.4 | 7.9, 8.0, 7.8 | 0.142, 0.148, 0.143 |

The whole job is 1.34 times as fast on `web` and 1.10 times on `rmat`, and a round 1.7 and 1.8 times. The load of `rmat` takes 2.8 s longer, which cancels most of what its rounds gain. We did not look for the cause.

DuckDB compared every output with the first of b1c18ac. All have the same 38,447,538 or 16,756,355 pages, and no rank differs by more than 1.1e-9 of its value.
