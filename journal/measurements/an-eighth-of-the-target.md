# An eighth of the target on real machines

Date: 2027-01-08. Status: standing.

**The question.** Does [the load of tasks](../decisions/load-as-tasks.md) hold when the network and the store are real? One machine cannot say. It has no room for 17.5B links, its workers pass results through memory,
and none of them has ever held 1.1B links in 16 GiB of memory and 22 GB of disk. Three runs answer it: without faults, with the target's schedule of faults, and 05501d78 without faults on the same machines.

The smallest cluster with the target's share for each worker has 16 workers of 4 cores, 24 DataNodes of one core, three controllers and a head.

**The answer.** It holds, and under the schedule it ends in 595 s with the same bits. But that is 1.74 times a run without faults, against an aim of 1.2. And without faults it is no faster than 05501d78.

```sh
kit/rig ... --stores 's[1-20]' --seed 7203 run eighth sites.parquet:17500M@700 sites.parquet.store:17500M+churn@900
```

The input took only 136 GB, so 20 DataNodes were used, with one copy of each block. Each worker had 24 GB of free disk. The network is tunnelled through the workers' own cores.
Every row is a single run on the same VMs, but for one worker that was lost and replaced before the fourth. Whether it was taken back or ran out of memory is not known.

| Build | Faults | Whole job | Load | Its scan | Its merge | Round | Checkpoint | Output | Idle | Most disk, GB |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 66fec827 | None | 445 | 345 | 125 | 103 | 1.11 | 1.65 | 54 | 34% | 19.6 |
| 8ed58565 | None | 465 | 262 | 102 | 94 | 0.62 | 1.07 | 49 | 31% | 21.2 |
| 8ed58565 | The schedule | Given up after 740 | 393 | | | | | | | |
| 05501d78 | None | **350** | 279 | 135 | 74 | 0.73 | 1.13 | 40 | 21% | 12.7 |
| 7fbe254a | None | **343** | 272 | 104 | 116 | 0.69 | 1.56 | 39 | 32% | 15.0 |
| 47d84a30, with the fix of 2c4a4b6e | The schedule, and `--store` | **595** | 435 | | | 0.95 | 1.54 | 34 | 37% | 19.5 |

The first and the last three gave the hash 40eb57bbc30f65bf, over 1,529,325,395 URLs. The second's output was not checked. Nothing independent of Tessera was computed at this size.
595 s is 2,170 core-seconds a billion links. The schedule is harder here than at the target: one death is a sixteenth of the cluster, and nine workers were lost.

## What went wrong

- **A move read the whole input again.** In the second run the leader moved partitions to gain 65 ms a round, and that took 126 s. Two rules dropped a load's results as soon as they took more room than was free, which no small run had reached.
  In the third, every death after the load did the same, and the next death came first. Results are now dropped only if the rounds lack room, a move is called off unless its partitions were copied, and `--store` keeps built partitions.
- **A package failed on any machine but the one that built it,** once its start-up cache held the class that finds the optional libraries (`moved-package-cannot-load-its-libraries`).
- **The rig put adjacent files on one or two DataNodes.** A dead worker's share was then read again at their speed: 33 to 38 s, where 8 would do. The rig now spreads them, which has not been run.

## Where the 252 s of the faults went

| | Seconds, about |
|---|--:|
| In the load: reading lost splits again, merging lost buckets again, and having 13 to 15 workers | 163 |
| A death at the end of the output, which began it again | 59 |
| The move after two workers' notice, mostly to fetch and lay out their edges | 21 |
| Slower rounds | 9 |

## What to do next, by its worth

1. **The merge.** It was slower than that of 05501d78 in every run. Workers were 40 to 58% idle in it, with all their threads waiting for fetches at about 80 MB/s. Fetching ahead and smaller blocks, tried together, made it worse.
   The blocks were put back and the fetching was bounded afterwards, and that has not been timed. It could overlap the scan, which leaves the outgoing link unused.
2. **Output parts that survive a fault.** The output is also near the limit of these DataNodes: 37 GB in 39 s.
3. **Built partitions in their final layout.** Laying out takes 17 to 20 s at the load, and 8 at each recovery or move.
4. **Rounds are half idle,** and a checkpoint takes two of them. The last round takes 4 s, since it serves the pages without links.

## The same again

**The question.** With a new merge, partitions as laid-out files and the output as tasks, is the job faster than at 05501d78 at this size, and how near is it to 1.2 times under the schedule?
That decides whether the target is worth a trial. The same cluster is needed, for the same reasons.

**The answer.** It is 1.37 times as fast as 05501d78, and no nearer to 1.2: the schedule took 1.80 times as long. These are single runs on another, slower set of VMs.
Both outputs of 905153cc had the hash above; that of 05501d78 was not read back.

| Build | Faults | Whole job | Load | Its scan | Its merge | Round | Checkpoint | Output | Idle | Most disk, GB |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 05501d78 | None | **460** | 367 | | | 0.95 | 1.29 | 51 | 23% | 13.7 |
| 905153cc | None | **335** | 262 | 129 | 69 | 0.91 | 1.75 | 39 | 28% | 14.1 |
| 905153cc | The schedule, and `--store` | **602** | 427 | | | 1.70 | 2.84 | 88 | 35% | 19.8 |

| Where the 267 s of the faults went | Seconds, about |
|---|--:|
| Reading lost splits again, after the scan had ended: 30, 29 and 36 s | 95 |
| The rest of the load, with fewer workers, copies to the store, and 9 s of writing partitions for it | 70 |
| A death in the output. 201 parts were kept, yet the second pass took 47 s, of which five workers took the last 39 | 59 |
| Rounds beside the copies to the store, on 13 to 15 workers | 26 |
| The move after two workers' notice | 16 |

So the list above is replaced by this one:

1. **Lost splits are read again at a quarter to a half of the first speed,** 8 to 19 s a task against 3.7, although the rig now spreads its files. We suspect the DataNodes, which hold one copy. The store had almost none of those results.
2. **Why five workers were slow in the second pass** is not known. They may have been fetching the dead worker's names.
3. **Copies to the store double a round.**
4. The driver takes 8 to 10 s before the first task, and a checkpoint is still slower than at 05501d78.

A single death is a sixteenth of this cluster and would be a 128th of the target's, so the ratio there should be lower.
