# PageRank, churn and kept graphs of e82d75b0 on 16 cores

Date: 2027-01-08. Status: standing.

Each section ran on a fresh AMD EPYC VM of 32 cores and 128 GiB. The later ones name commits just after e82d75b0.

## PageRank

e82d75b0 ran in turn with 05501d78, always second, without AVX-512. All digests agreed.
**The aims of 2.2 times on `sites`, 1.8 on `crawl` and 1.3 on numbers are missed.**

```sh
tessera generate graph OPTIONS [--ids urls --rows] --compression zstd --output in  # Parquet: without --compression
taskset -c 0-15 tessera run pagerank --workers 4 --threads 4 --checkpoint-every 5 --output-format parquet --input in [--ids text [--rows]] --output out
```

| Input, and its options | Old, s | New, s | Times as fast | Old load | New load |
|---|---|---|--:|---|---|
| URLs: `--links 500M --shape sites --seed 81431` | 35.3, 32.1, 36.0 | 20.9, 20.6, 21.4 | 1.69 | 27.1, 23.6, 27.0 | 15.0, 14.7, 15.3 |
| URLs: `--links 500M --shape crawl --seed 81432` | 41.0, 42.1, 43.3 | 28.6, 33.5, 31.3 | 1.35 | 28.6, 29.2, 30.5 | 18.8, 22.4, 21.0 |
| Numbered pairs: `--links 500M --shape crawl --seed 90419` | 15.0, 12.5, 14.6 | 12.6, 13.9, 13.7 | 1.07, within the old range | 6.0, 5.1, 6.3 | 5.5, 5.8, 5.9 |
| URLs: `--links 250M --shape sites --seed 90217 --output-format parquet` | 24.8 | 15.1 | 1.64 | 19.0 | 11.2 |
| URLs: `--links 140B --part 301/700 --files 64 --shape sites --seed 90218` | 20.2 | 13.6 | 1.48 | 13.3 | 8.2 |
| URLs: `--links 140B --part 301/1400 --files 64 --visit-pages 1 --shape sites --seed 90219` | 26.0 | 16.5 | 1.58 | 16.9 | 10.2 |

## Churn

These are single runs of ad41a4ec on 16 workers of one core, numbers and URLs side by side. Every job that ended had the same bits.
T is the faster of two runs without faults. **A job with a slow worker beat it, so T was slow, and the ratios are too low by a tenth or more.**

```sh
tessera generate graph --shape crawl --links LINKS [--ids urls --rows] --seed 9141 --compression zstd --files 128 --output in
KEEP=1 CAP=3 KINDS=KIND INPUT=in ROWS=ROW taskset -c CORES bench/churn/run PACKAGE WORK 9141
```

| | 1,700M numbers | Loaded at, s | 700M URLs | Loaded at, s |
|---|--:|--:|--:|--:|
| No fault | 56.1, 48.2 s | 29, 21 | 61.8, 53.4 s | 46, 39 |
| `kill-T/4` | 113.6 s, 2.36 T | 23 | 85.2 s, 1.60 T | 44 |
| `quarter` | 58.1 s, 1.21 T | 20 | 58.8 s, 1.10 T | 30 |
| `term-T/4` | 80.2 s, 1.66 T | 26 | 54.6 s, 1.02 T | 35 |
| `half-speed` | 43.3 s, 0.90 T | 19 | 50.3 s, 0.94 T | 32 |

`kill-T/10` was stopped after 35 s for lack of time, and nothing ran with a store.

## Kept graphs and the night: neither script finished

Both ran once on 3a532176, side by side, with one disk of about 100 GB, of which 63 were free.
The host was contended: in 521 s the cores waited for it for 5,047 s, and ran for 4,729. **So these times cannot be compared with others.**

```sh
tessera generate graph --shape sites --links 500M --seed 11 --ids urls --rows --compression zstd --output in
tessera generate graph --shape sites --links 500M --seed 71 --ids urls --rows --output-format parquet --output crawl
TESSERA_MEMORY=14g timeout 430 taskset -c 16-31 bench/kept-graph PACKAGE in . 4 4
TESSERA_MEMORY=30g timeout 520 taskset -c 0-15 bench/night/run PACKAGE crawl WORK 2 8 night parts
```

The import took 123.3 s, and PageRank on the kept graph 13.1, 9.2 and 12.4, of which 5.5, 4.5 and 5.6 were outside the rounds.
The reversed job took 33.9 s, components 29.0, the export 8.7, PageRank from files 54.8, and the import to files 44.7.

**`import --graph web` met a full disk** ("No space left on device"), recovered on three workers, and had not ended at the limit. So the bits were not compared.
Its message left out worker-3 because worker-1 could not write. Three earlier runs met their limit in the same step; their disks were not watched.

The night ended with both expected answers in 460.7 s. `parts` had printed nothing when the limit came. A run of 905153cc had met a limit of 420 s, and a slowdown is still not ruled out.
