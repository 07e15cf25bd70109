# What the fixes since 13fc7636 cost

Date: 2027-01-07. Status: standing.

**The main job is no slower, within the noise.** These are PageRank's 30 rounds on 500M `web` links from files, with a checkpoint every 5 rounds. Four workers of four threads and three controllers
shared 16 cores of a quiet machine. The builds took turns, and each run had a new cluster.

| Seconds | 13fc7636 | 6f2db5b6 |
|---|--:|--:|
| The job | 15.1, 12.0, 12.6 | 12.2, 12.2, 12.3 |
| The load | 7.6, 4.7, 5.1 | 4.9, 4.8, 4.8 |
| The median round | 0.14, 0.15, 0.16 | 0.14, 0.15, 0.15 |
| The median checkpoint | 0.31, 0.32, 0.34 | 0.32, 0.34, 0.33 |

The first run of all was on a cold machine. This graph fits in memory, so the figures leave out the added checksum on edges that are read from files in every round. That was not measured, and nor was anything on several machines.

**A serving job's update** took 24 to 25 ms against 21 to 22, in two noisy runs of each build; see [the records on three disks](../bugs/controller-disks/two-lost-controller-disks.md#costs).

**The fixes since 33b22c0c** add about 1 to 2 ms to an update. These builds took turns on a quiet machine of 32 cores, with one controller, and a new cluster for each run.

| | 33b22c0c | a2e4dc15 |
|---|--:|--:|
| PageRank, 30 rounds on 500M generated links and four workers, in s | 13.6, 9.7, 9.9 | 10.0, 10.0, 10.1 |
| An update from Python, median of 500, in ms | 20.1, 19.9, 21.2 | 20.8, 22.0, 22.5 |
| Its 99th percentile | 42, 38, 39 | 41, 48, 47 |
| The frontier's median at 50,000 new URLs a second (`RATE=50000 bench/frontier/run PACKAGE WORK hostile 10`), in ms | 60, 45, 51 | 54, 57, 50 |
| Its thousands of leases a second | 10.8, 12.9, 10.8 | 12.0, 11.0, 11.2 |
| The same beside a crawler that reads nothing | 4.2, 11.2, 10.4 | 9.0, 9.8, 9.6 |

**All fixes up to 24df8693** add about 4 ms to an update, and nothing to PageRank that exceeds the noise. These builds took turns on a quiet machine of 32 cores, with three controllers, four workers of four threads, and a new cluster for each run.

| | 13fc7636 | 24df8693 |
|---|--:|--:|
| PageRank, 30 rounds on 500M generated links, in s | 11.2, 11.2, 9.9 | 11.2, 10.5, 11.4 |
| The same in an earlier series, whose updates were not timed | 10.5, 10.9, 11.6 | 11.2, 12.4, 11.8 |
| The median checkpoint, in s | 0.29, 0.28, 0.24 | 0.30, 0.27, 0.29 |
| An update from Python, median of 500, in ms | 25.0, 24.3, 23.6 | 30.3, 27.8, 28.8 |
| Its 99th percentile | 54, 55, 49 | 65, 60, 70 |

**All fixes up to 896ad8a1** add about 2 ms to an update, and about 10 ms to its 99th percentile. PageRank is within the noise. The set-up is the same, and the first run of each build is left out as a warm-up.

| | 13fc7636 | 896ad8a1 |
|---|--:|--:|
| PageRank, 30 rounds on 500M generated links, in s | 9.6, 10.0, 10.1, 9.7 | 9.9, 10.2, 9.8, 9.8 |
| The median round, in s | 0.13 in all | 0.13, 0.14, 0.13, 0.13 |
| The median checkpoint, in s | 0.27, 0.29, 0.28, 0.25 | 0.26, 0.27, 0.27, 0.25 |
| An update from Python, median of 500, in ms | 21.0, 25.7, 24.8, 26.9 | 27.0, 27.5, 27.5, 26.0 |
| Its 99th percentile | 44, 50, 51, 53 | 64, 61, 62, 57 |

The warm-ups took 12.6 s and 9.9 s. The checks of input on a mounted file system, and of saved keys at a restore, are not in these figures.

**Availability.** Each bug's entry has its own costs. The two largest come from waiting for a third copy: [of a controller's record](../bugs/controller-disks/two-lost-controller-disks.md#costs), and [of a checkpoint or table](../bugs/copies/one-copy-on-four-workers.md).
