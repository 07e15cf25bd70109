# The first measurements on one machine

Date: 2027-01-04. Status: replaced by [the current figures](../../docs/performance.md).

These were the published figures up to ce631d0. [docs/performance.md](../../docs/performance.md) has the current ones.

The main job is 30 rounds of PageRank over 500M `rmat` links, from text files to text files, with TLS and a
checkpoint every 5 rounds: `run pagerank --workers 4 --threads 4 --checkpoint-every 5`, timed as a whole process.

## On one machine

**It takes 14.0 s where tuned Spark GraphX takes 388 s: 28 times faster.** Spark varies, though, and two other benchmark runs on nearly the
same code gave 21 and 24.7, so the target of 25 is not met reliably. A round takes 0.21 s, 39 times faster than Spark's, which misses the
target of 50. That is at d74cf5e, in turn with `baseline`, on a fresh seed and 16 cores of an AMD EPYC
VM. All of Tessera's outputs had the same bits.

| Case | Right | Whole job, s | Load, s | Median round, s | Slowest first round | Slowest later round | MB sent a round | Worst error |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| main | 3 of 3 | 14 (13.9 to 14.7) | 5.67 (5.6 to 5.97) | 0.205 (0.202 to 0.213) | 0.489 | 0.34 | 121 | 1.1e-10 |
| baseline | 3 of 3 | 23.3 (20.4 to 24.1) | 6.58 (5.89 to 6.81) | 0.45 (0.376 to 0.454) | 0.857 | 0.641 | 206 | 1.1e-10 |
| clean | 3 of 3 | 13.8 (12.7 to 14.1) | 5.93 (5.69 to 6.13) | 0.198 (0.181 to 0.204) | 0.547 | 0.325 | 121 | 1.1e-10 |
| silent | 3 of 3 | 21 (19 to 21.1) | 6.04 (5.69 to 6.27) | 0.214 (0.189 to 0.216) | 0.566 | 0.33 | 121 | 1.1e-10 |
| slow | 3 of 3 | 20.7 (20.6 to 22.1) | 9.67 (9.53 to 10.4) | 0.289 (0.27 to 0.29) | 1.12 | 0.412 | 113 (112 to 113) | 1.1e-10 |
| spark | 1 of 1 | 388 | 121 | 8.01 | 19.1 | 9.29 |  | 3.1e-12 |
| killed | 1 of 1 | 18.2 | 6.41 | 0.222 | 0.486 | 0.345 | 121 | 1.1e-10 |

`clean` is the job on a freshly started cluster with three controllers. Against it, a silent death (`silent`) and a worker at a
quarter speed (`slow`) are within their limit of 27.2 s, and a kill within its 20.2 s. Steady memory is 12.9 bytes a link, which
misses the target of 12.

These are all the benchmark runs since the work for large clusters, each on a fresh VM and seed, with three runs of ours and one of Spark:

| Commit | Whole job, s | Spark | Ratio | Ratio of a round | A silent death, s | A straggler, s |
|---|--:|--:|--:|--:|--:|--:|
| d74cf5e | 14.0 | 388 | 27.7 | 39 | 21.0 | 20.7 |
| ba418ea | 14.0 | 299 | **21.3** | 31 | 20.2 | 19.5 |
| 206729e | 13.3 | 328 | **24.7** | 34 | 19.4 | 20.4 |
| 848acbe | 13.8 | 360 | 26.1 | 33 | 20.3 | 20.9 |

One more, at 217e1e0, gave 24.6; it also held 19 bytes a link, which was then fixed.

**The work for large clusters cost this job 4%.** In turn on another VM, six runs each, it took 14.7 s (14.4 to 15.1) at d754b89 and
15.3 s (14.9 to 15.7) at 848acbe. The tidying that followed [cost nothing](code-review.md).

```sh
bench/pagerank/run WORK SEED main baseline clean silent slow spark killed
```

### Earlier benchmark runs

The other cases were measured before the work for large clusters, and not since. The slow worker's miss below has been cured.

![Whole-job times of benchmark run B](../../docs/performance.svg)

There were two benchmark runs, each with a fresh seed on a fresh 32-core AMD EPYC VM, pinned to 16 cores, with the
input in the page cache: **A** at commit 7e151eb and **B** at b8d0595. Every ratio is within one benchmark run.
The main job ran 4 times in A and 6 in B. **Spark and nearly every other case ran once a benchmark run**, and equal runs
in B differ by up to 16% from their median, so a ratio that close to its limit is not settled. A dash is not measured.

```sh
bench/pagerank/run WORK SEED main spark        # name the cases of a row; with none, all of them
```

#### Missed

| Figure | Target | B | A | Cases |
|---|---|--:|--:|---|
| One round, against Spark | 50x | **36x** | **22x** | `main spark` |
| One round with plain `update`, against Spark | 8x | - | **3.05x** | `updates spark` |
| One worker at a quarter speed | 1.25 T + 10 s | **32.8 s** for 26.0 | **50.8 s** for 32.0 | `clean slow` |
| Whole job, against Spark | 25x | 28x | **18x** | `main spark` |
| One round on 16 x 1, against 4 x 4 | 1.5x | **1.60x** | 1.29x | `main 16x1` |
| Steady memory a link | 12 bytes | **12.5** | 11.85 | `main` |
| One round with a page of 35M out-links, against none | does not set the pace (we take 1.1x) | **1.27x** | - | `main fan-out` |
| Whole job on `web`, against `rmat` | no slower | **1.02x** | - | `main web` |
| Garbage in a steady round, all workers | none | - | **5.7 MB** | `garbage` |

- **The slow worker** is slow from the start, and only rounds were judged. So it held up all of loading (16.9 s
  for 5.5), and gave up its partitions only some rounds later.
- **Memory** is the workers' resident set in round 20, their JVMs included. It is 10.2 bytes a link at 2 billion
  links, but 18 with random ids, 20 on `web` and 25 on 16 workers. The peak with random ids is 36.
- **Garbage** is summed over rounds 9 to 28, without checkpoints, from thread dumps that round to 1 MiB.

#### Met

| Figure | Target | B | A | Cases |
|---|---|--:|--:|---|
| A worker killed | 1.25 T + 3 s | 17.0 s for 19.0 | 24.1 s for 25.0 | `clean killed` |
| A worker falls silent | 1.25 T + 10 s | 18.9 s for 26.0 | 25.9 s for 32.0 | `clean silent` |
| The leading controller killed | 1.25 T + 10 s | - | 22.7 s for 32.0 | `clean controller` |
| A worker paused for 30 s (the job ends first) | 1.25 T + 10 s | - | 26.6 s for 32.0 | `clean paused` |
| Three hubs of 100M links, against none | 1.1x | - | 0.82x | `main hubs` |
| Random 64-bit ids, lines in random order | 2x | - | 1.10x | `main random-ids` |
| All links in one file | 1.2x | 1.04x | - | `main one-file` |
| 2,000 uneven files | 1.2x | 1.02x | - | `main uneven` |
| Default checkpoints (one in so short a job), against none | 5% | 0% | 2% | `default-saves no-saves` |
| Peak memory a link | 32 bytes | 20 | 20 | `main` |
| Time a link at 2 billion links | 1.3x | 0.93x | - | `main large` |
| Bytes sent a round, `web` against `rmat` | far fewer | 65 MB for 121 | - | `main web` |

T is the case `clean`: the same job on a freshly started cluster with three controllers, whose start is not
timed. Faults strike after round 18, and nothing that dies is started again.

#### The answers

Every output was compared, page by page, with a plain loop of doubles, and had to be within 1e-7 of it. Tessera's
outputs for one graph also had to have the same bits, across layouts, files, faults and the `baseline` commit.
All passed. The worst error on `rmat` is 1.2e-10, but **on `web` it is 8.3e-8**, close to the limit;
[the bound](../../docs/pagerank.md#how-exact-the-ranks-are) says why it depends on the graph. GraphX lets the rank of pages
without links leak and rescales at the end, so it was compared with the same loop under that rule.

#### Benchmark run B

| Case | Right | Whole job, s | Load, s | Median round, s | Slowest first round | Slowest later round | MB sent a round | Worst error |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| main | 6 of 6 | 12.4 (11.3 to 14.3) | 4.92 (4.51 to 6.18) | 0.183 (0.169 to 0.205) | 0.452 | 0.32 | 121 | 1.2e-10 |
| baseline | 2 of 2 | 22.6 (22.3 to 22.9) | 6.4 (6.24 to 6.56) | 0.425 (0.41 to 0.441) | 0.865 | 0.587 | 206 | 1.2e-10 |
| spark | 1 of 1 | 350 | 120 | 6.66 | 21.7 | 7.71 |  | 3.1e-12 |
| clean | 2 of 2 | 12.8 (12.1 to 13.6) | 5.51 (5.38 to 5.64) | 0.184 (0.167 to 0.2) | 0.523 | 0.3 | 121 | 1.2e-10 |
| silent | 1 of 1 | 18.9 | 5.24 | 0.21 | 0.44 | 0.322 | 121 | 1.2e-10 |
| slow | 1 of 1 | 32.8 | 16.9 | 0.379 | 1.29 | 0.687 | 125 | 1.2e-10 |
| killed | 1 of 1 | 17 | 5.24 | 0.22 | 0.499 | 0.339 | 121 | 1.2e-10 |
| large | 1 of 1 | 46.3 | 18.5 | 0.829 | 1.1 | 1.05 | 415 | 4.7e-10 |
| web | 1 of 1 | 12.6 | 3.81 | 0.207 | 0.381 | 0.354 | 65 | 8.3e-08 |
| one-file | 1 of 1 | 13 | 5.12 | 0.199 | 0.381 | 0.303 | 121 | 1.2e-10 |
| uneven | 1 of 1 | 12.6 | 5.15 | 0.185 | 0.409 | 0.315 | 121 | 1.2e-10 |
| fan-out | 1 of 1 | 14.6 | 5.49 | 0.233 | 0.444 | 0.379 | 116 | 3.1e-10 |
| no-saves | 1 of 1 | 12.9 | 5.48 | 0.189 | 0.457 | 0.239 | 121 | 1.2e-10 |
| default-saves | 1 of 1 | 12.9 | 5.23 | 0.189 | 0.452 | 0.296 | 121 | 1.2e-10 |
| 16x1 | 1 of 1 | 18.3 | 6.38 | 0.293 | 0.678 | 0.478 | 318 | 1.2e-10 |

#### Benchmark run A

The first run of the main job took 12.4 s, and the three after Spark's run about 20 s, as did its variants. We did
not find out why. It did not recur in B, which ran the job before and after Spark too; other tenants of the host
are our guess. We cannot tell which of the two states Spark ran in, nor whether the last two cases, `random-ids` and
`hubs`, ran in a better one than the median that they are divided by. `single`, the plain loop on one thread, ran on a
17th core during Spark's run.

| Case | Right | Whole job, s | Load, s | Median round, s | Slowest first round | Slowest later round | MB sent a round | Worst error |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| main | 4 of 4 | 20 (12.4 to 20.4) | 7.43 (5 to 7.95) | 0.32 (0.185 to 0.324) | 0.587 | 0.532 | 121 | 1.2e-10 |
| spark | 1 of 1 | 363 | 113 | 6.98 | 16.1 | 13.9 |  | 3.2e-12 |
| single | 1 of 1 | 280 | 86.2 | 5.93 |  |  |  | 4.2e-14 |
| baseline | 3 of 3 | 36.6 (36 to 39.8) | 9.45 (9.09 to 9.65) | 0.748 (0.746 to 0.857) | 1.72 | 1.18 | 206 | 1.2e-10 |
| clean | 1 of 1 | 17.6 | 7.27 | 0.272 | 0.587 | 0.387 | 121 | 1.2e-10 |
| killed | 1 of 1 | 24.1 | 8.05 | 0.311 | 0.732 | 0.469 | 121 | 1.2e-10 |
| silent | 1 of 1 | 25.9 | 7.49 | 0.302 | 0.646 | 0.466 | 121 | 1.2e-10 |
| slow | 1 of 1 | 50.8 | 25.7 | 0.415 | 1.91 | 1.1 | 129 | 1.2e-10 |
| controller | 1 of 1 | 22.7 | 8.53 | 0.319 | 0.717 | 0.525 | 121 | 1.2e-10 |
| updates | 1 of 1 | 80.7 | 7.87 | 2.29 | 3.48 | 2.57 | 892 | 1.2e-10 |
| 16x1 | 1 of 1 | 24.3 | 8.13 | 0.412 | 0.89 | 0.69 | 317 | 1.2e-10 |
| paused | 1 of 1 | 26.6 | 7.6 | 0.297 | 0.618 | 0.456 | 121 | 1.2e-10 |
| garbage | 1 of 1 | 17.1 | 6.28 | 0.299 | 0.482 | 0.342 | 121 | 1.2e-10 |
| no-saves | 1 of 1 | 18.2 | 7.04 | 0.308 | 0.483 | 0.35 | 121 | 1.2e-10 |
| default-saves | 1 of 1 | 18.6 | 7.04 | 0.311 | 0.5 | 0.48 | 121 | 1.2e-10 |
| random-ids | 1 of 1 | 22.1 | 12 | 0.255 | 0.432 | 0.367 | 121 | 1.2e-10 |
| hubs | 1 of 1 | 16.4 | 6.49 | 0.252 | 0.477 | 0.383 | 79 | 1.1e-10 |

Every run, in order, is in [bench/results](../../bench/results).
