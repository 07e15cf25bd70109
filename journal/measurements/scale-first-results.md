# The first measurements on 8 to 600 machines

Date: 2027-01-04. Status: replaced by [the current figures](../../docs/scaling.md).

These were the published figures at 217e1e0, before a job had finished on 1,000 machines. [docs/scaling.md](../../docs/scaling.md) has the current ones.
The main job took 142 s here, and 79 s at ce631d0 on other VMs. The code changed little in between, so the difference is mostly the
machines': only old and new, run in turn on the same machines, can be compared.

## Against the aims

| Aim | Result |
|---|---|
| 40 billion links in 120 s, also with a silent death | **Missed**: 139 s, and 142 and 205 s with a death |
| 1,000 machines: `rmat`, a death, the ledger under faults | **Not shown.** The NameNode's machine lost its network paths as 392 more joined, and no job ran. At an earlier commit 978 workers loaded in 5.8 s and ran rounds of 0.22 s, but never finished their output. The largest runs that finished are 598 workers for PageRank, and 82 for the ledger under faults |
| A round on 600 at most 2.5x a round on 8 | **Missed**: about 4x, on different VMs an hour apart |
| A checkpoint in half a round | **Missed**: 0.75 to 0.9 rounds on 600, 0.9 to 1.0 on 64, and 1.4 to 1.7 on 8, where rounds are shorter. [What was tried](../decisions/stripes.md) |
| A round at most 2x the bare exchange | **Missed** on 64: 3.0 to 3.6x. The bare exchange was not run on 256 |
| An empty round at most 3x the bare barrier | **Missed** on 64: 30 ms against 8.1, the one barrier figure that was kept. On 256 it takes 36 to 40 ms |
| 25x Spark on 8 machines | **Missed** like for like: 17x in fresh JVMs, as Spark's are. 24 to 26x on a warm cluster, and 19 to 22x in a later series |
| Each fault on 64 within 1.25 T + 10 s, or 1.6 T + 10 s while loading | Met in all 18 runs |
| A silent death on 600 within 1.25 T + 10 s | Met once and **missed** once; and T is flattering, since the clean run loaded slowly |
| After a crash in a checkpoint, the next completes | Met, three times of three |
| With three hubs, nobody receives over 2x the median | Met: 1.06x on 256 |
| No node connected to every other | Met once workers have joined: 66 connections at a controller and 151 at a worker, among 1,000 simulated ones; 35 to 42 at a controller among 150 processes |
| A job finishes though machines never join and paths fail | It did so on 64 with up to three absent, and on 600 with three left out |

## PageRank on `web` links, HDFS to HDFS

| Workers | Links | Whole job, s | Load | Round: median, 99th percentile | Checkpoint | Output | Core-seconds |
|---|--:|--:|--:|---|--:|--:|--:|
| 61 | 4.3B | 79.5 | 20.3 | 1.42, 2.59 | 1.47 | 11.8 | 4,850 |
| 63 | 4.3B | 74.5 | 17.9 | 1.37, 2.27 | 1.27 | 11.1 | 4,690 |
| 62 | 4.3B | 75.2 | 21.4 | 1.20, 1.96 | 1.24 | 14.0 | 4,660 |
| 597 | 40B | 139.0 | 66.1 | 1.84, 2.53 | 1.38 | 13.3 | 83,000 |
| 597, a silent death in round 15 | 40B | **142.1** | 42.9 | 1.93, 3.09 | 1.68 | 14.5 | 84,900 |
| 597, two that could not read | 40B | cancelled at 240 | 153.5 | 1.72, 2.78 | 1.40 | | |
| 598, three that could not read, and a silent death | 40B | 205.4 | 31.7 | 1.93, 3.47 | 1.49 | 14.7 | 122,800 |

The rows on 600 are single runs, in that order. From the second one's rounds on, 392 more VMs were being added to the same
network. Each that finished has 3,075,742,231 lines, ranks that sum to 0.999999999911, and the hash that an earlier commit
gave. The death itself cost about 20 s: 3.6 to notice it, 9.4 to recover, and four rounds again. "Load" is the last attempt's.
The likely cause of the slow and failed loads [has since been removed](../decisions/split-boundaries.md) for generated inputs. That has
not been run at this size, so these figures stand.

**These are slower than our first runs**, which took 59 s on 64 machines and once 129 s on 583, with rounds of 1.08 and
1.55 s (`bench/results/cluster/first-tries`). Those were other VMs, some hours earlier. On 8 machines the later code was the
faster, though on other VMs, and on one machine, in turn, its rounds are within 2% of the old, so we suspect the hosts; but old and new were not run in turn at these sizes.

On 8 machines, 500M links took 51 s in fresh JVMs and 33 to 45 s in warm ones, with rounds of 0.43 to 0.60 s and the bits of a
run on one worker. Spark GraphX took 860 s on the same machines and files ([details](cluster-benchmarks.md#beside-spark)).

## Faults on 64 machines

Three clusters ran side by side on 4.3B links; one to three machines of each never joined. All 24 outputs have one hash.

| Whole job, s | 61 workers | 63 workers | 62 workers |
|---|--:|--:|--:|
| No fault (T) | 79.5 | 74.5 | 75.2 |
| *Limit, 1.25 T + 10 s* | *109.4* | *103.1* | *104.0* |
| A silent death with the disk lost, in round 15 | 98.5 | 92.4 | 95.1 |
| The same during output | 88.8 | 92.1 | 88.8 |
| The same during loading | 86.1 | 85.1 | 84.0 |
| The leading controller lost | 90.5 | 83.2 | 86.7 |
| A pause of 30 s | 103.4 | 94.8 | 101.6 |
| A machine at a quarter speed | 103.6 | 94.2 | 97.3 |
| A crash in the middle of a checkpoint | 98.2 | 94.2 | 91.6 |

## Small loads on many machines

500M links from **generated input**, to HDFS. Each output has the bits of a run on one worker.

| Workers | Shape | Runs | Whole job, s | Median round, ms | Worst 99th percentile | Bare exchange | Core-seconds |
|--:|---|--:|--:|--:|--:|--:|--:|
| 61 to 63 | `rmat` | 3 | 21.7 to 23.1 | 417 to 492 | 648 | 136 to 148 | 1,370 to 1,440 |
| 256, the first job | `rmat` | 1 | 28.3 | 304 | 1,041 | | 7,240 |
| 256 | `rmat` | 3 | 12.9 to 15.1 | 231 to 249 | 388 | | 3,290 to 3,860 |
| 256 | three hubs of 100M | 3 | 10.0 to 11.2 | 151 to 164 | 249 | | 2,550 to 2,870 |

## K-means on 64 machines

96M vectors of 128 floats, k = 256, seeded by k-means||, 20 rounds, HDFS to HDFS, on the same three clusters: 61.8, 69.5 and
65.2 s, and with a silent death 65.7, 71.3 and 67.7 s. A round took 0.61 s, and 0.83 to 0.90 s in the runs with a death, after which
the bounds start afresh. All six gave the same centroids and assignments.
