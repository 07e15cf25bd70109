# The bytes of a round

Date: 2027-01-05. Status: replaced by [totals-as-differences](../decisions/totals-as-differences.md).
`PredictiveCoding` is no longer in the code.

**The problem.** With 40B `web` links on 100 one-core VMs, a worker sends 23M totals a round, in 82 MB. Most of them are the value of
a single edge, so there is nothing to combine. A byte costs such a VM about 7 ns at each end in its network tunnel and kernel, and the
executor about 5 ns more for both ends. With hashed ids and 67M links a machine, a worker sends 190 MB. Ranks must stay bit-identical,
so no bit may be dropped.

## Differences from the last round

An iteration converges, so a total is close to the one that the same key had in the last round. Sender and receiver each keep a 16-bit
approximation of that value, and only the difference travels (`PredictiveCoding`). A message whose sample shows no gain carries plain
values, so a job that does not converge pays only for keeping the history.

| Form | Bits a total | ns to pack | ns to unpack | |
|---|--:|--:|--:|---|
| Plain values, one width for eight | 29.8 | 1.9 | 0.9 | Still used where differences gain nothing |
| Differences, one width for eight (c47e6c44) | 19.2 | 3.9 | 3.0 | Replaced |
| **Differences, each as wide as its key's last value suggests** | **15.9** | **6.0** | **4.2** | Kept (9f7f9c62) |

These are the best of 1,500 passes on one core of a busy Intel Xeon, over converged log-normal values of the size that 40B links give.
`bench/jmh/run EdgeRounds` has the first and last loops.

The last form was built first (314bf51a), with loops of variable length, and given up because it took four times the processor time of
the second. With loops of exactly eight it takes 3.3 ns more and saves 3.3 bits, which are worth about 8 ns on the VMs. **That choice
rests on this arithmetic: the two forms were not compared on VMs.** Between processes on one machine, or on a fast network, it is a small
loss. There, coding is 10% of the executors' processor time on `web`, where the second form was 7%, and 20% with hashed ids.

| Measured | Without differences | With the second form |
|---|---|---|
| 40B links on 100 VMs, MB a worker | 82, in the first round | 71 in round 4, 56 in round 10, and 52 from round 14 |
| 500M `web`, 4 x 4 on a quiet machine: median round, ms | 150 (one run) | 150, in the run just before |
| 500M `rmat`, the same | 177 (one run) | 189, 176 |

With the kept form and narrow bins, at 8aaa099c, the median round of the main job sent 44 MB a worker, against 52 MB with the second form.
**No gain in time was shown:** that round took 5.8 s against 5.3, on another set of VMs. Both are single runs, and such sets differ by more than that.

**What it costs.** The histories take 4 bytes for each key that crosses the network: 92 MB on such a worker. They were one of three
causes when a survivor of the main job ran out of heap, and [narrow bins](../decisions/edge-layout.md#a-third-attempt-at-the-round) now give back 160 MB.
A relay cannot combine differences, so where relays combine, a worker with under a million keys sends plain values.

**Faults.** Both histories belong to one epoch, and within an epoch every message is decoded exactly once. After a recovery both
start from zeros, and the first round sends plain values. The simulator's `CrashesLeaveResultsIdentical` catches a planted receiver
that leaves those out of its history.

## Counted, and not built

**A better predictor.** From round 15 on, the history's 11 bits are the limit, and no longer the convergence. We ran PageRank on 30M
`web` links in a plain loop, scaled the values to those of 40B links, and counted the bits for 400,000 far edges.

| Prediction | Round 6 | 12 | 18 | 24 | 30 | Mean of all 30 |
|---|--:|--:|--:|--:|--:|--:|
| The last value's 11 leading bits (kept) | 19.3 | 15.1 | 13.8 | 13.4 | 13.3 | 16.1 |
| Its 19 leading bits | 19.3 | 15.0 | 11.9 | 9.6 | 7.6 | 14.3 |
| The exact last value, plus the last change times a factor fitted for the round | 19.3 | 11.9 | 8.3 | 5.6 | 4.9 | 11.8 |

Extrapolating would save a quarter of the bytes, which we estimate at 2 to 4% of the job. It needs at least another 92 MB on a worker
whose heap is what limits the job. With more memory it is the first thing to try.

**A 2D partition for hashed ids.** On a k x k grid, a source's value goes to the workers of its row that hold its edges, and partial
totals come back along columns. We counted the values that cross the network, for each edge of 40M `web` links with hashed ids.

| Workers | 1D, as now | 2D: sources + totals |
|--:|--:|--:|
| 4 | 0.20 | 0.13 |
| 16 | 0.51 | 0.34 |
| 100 | 0.76 | 0.30 + 0.41 = 0.72 |
| 625 | 0.84 | 0.48 + 0.60 = 1.08 |

*Wrong guess: that 2D would halve the bytes.* It gains only while a vertex has many more edges than the grid has columns, and a page has 13.
At 100 workers it saves 6% for a second exchange in each round, and at 625 it loses.

## Checkpoints at this size

A worker's checkpoint is 117 MB, of which it sends 146 MB as [stripes](../decisions/stripes.md) and receives as much: the bytes of nearly three rounds.
In the run at 29b929e6, one took 5.4 to 7.6 s beside rounds of 5.2 to 6.2, and made the next round 3.3 to 4.8 s longer. Six of them are about 6% of
a job of 400 s. **The aim of half a round is missed, and nothing here made a checkpoint cheaper.** With 67M links a machine, at 161a79de, a checkpoint
took 1.2 rounds, and checkpoints added 13% to the job (69 s against 61), where the limit is 8%. The gains below are estimates for 40B links.

| Option | Saves of the job | Why it was not built |
|---|--:|---|
| Differences from the last checkpoint | 1% | 62 MB more heap, and a restore reads up to five segments |
| Eight stripes in place of four | under 1% | Three lost disks would destroy a file in 36 ways, where now they do in 10 |
| No stripes on the slowest quarter of the machines | 2% | Holders would change from one checkpoint to the next, which gives up the small fixed groups |
| Holding the next round, or the output, until the checkpoint is durable | nothing | It shortens the checkpoint and not the job, since the slowest machine is never idle |

## What sets a round now

In that run the slowest VMs were idle for 5 to 14% of the rounds, and the median one for about 35%. On the slowest, the executor took 46% of
the core, the tunnel and its helpers about 20%, and the host withheld 15%. One executor's profile has no large part left:

| Part of the executor's time in rounds | % |
|---|--:|
| Netty, TLS, sockets and messages | 25 |
| Binning and summing external edges | 18 |
| Internal edges | 16 |
| Packing, unpacking and merging totals | 15 |
| The kernel | 11 |
| The JIT compiler | 5 |
| Packing and writing checkpoints | 4 |

Two suspects in the first line were cleared. One VM resent 11,000 of its 1.2 million packets, so TCP's retransmissions do not matter. And letting
the optimising compiler have Netty, on four local workers over 40 rounds, saved 0.8 and 2.0 s of Netty's time for 1.9 and 1.3 s more of compiling.
