# Giving a checkpoint the processor first

Date: 2027-01-05. Status: standing.

**Problem.** A checkpoint should take well under one round. On one-core machines it took 1.1 to 1.6 rounds. The rig's account of processor time showed why:
the checkpoint and the next round share one core, so each takes about as long as both together. The disks were not the limit.

**Options.** All ran on ab46c19e plus the change, on 16 one-core VMs with 2.4B `web` links. A plain round took about 1.4 s. Each figure is the median of one job.

| Option | A checkpoint, s | Outcome |
|---|---|---|
| Share the core, as before | 1.84, 2.32, 2.21, 2.40 | |
| The next round waits for this worker's write | 1.71, 1.69, 1.65 | Rejected: a slow disk or link would hold up rounds, and checkpoints must stay asynchronous |
| **The next round waits only while the processors are busy** | **1.50, 1.68, 1.72** | Kept (85c7e5d0) |
| Change the threads' priorities with `nice` | Not built | An unprivileged process cannot raise a priority again |

The round starts as soon as half a core is idle, and at the latest after twice the previous round's time. Rounds under 0.36 s ([now 0.15 s](../replaced/checkpoint-differences.md)) never wait, because Linux counts idle time too coarsely.

**What it does not do.** It reorders work and removes none. The job's time did not change, and the round beside a checkpoint is as long as before (6.57 s against 6.54 on 100 VMs).
So it fails the rule that an optimisation must save 5% of a job. It stays because a short checkpoint is a requirement of its own, and it should go if that requirement does.

**On 100 VMs**, in single runs on the same machines, a checkpoint over the median round was:

| Input | ab46c19e | abf3def0 |
|---|--:|--:|
| 40B `web` links | 4.09 / 3.74 = 1.09 | 2.86 / 4.27 = 0.67 |
| The same, to Parquet | 4.67 / 4.11 = 1.14 | 2.98 / 4.38 = 0.68 |
| 500M `rmat` links, three runs | 1.00, 0.69, 0.64 | 0.86, 0.79, 0.88 |

Part of the gain at 40B is that the round became slower. Against the old round the ratios are 0.77 and 0.72. Light checkpoints are no faster.
