# Rounds that do little

Date: 2027-01-05. Status: partly replaced by [hand-offs](hand-offs.md), which removes wake-ups after all.

**The problem.** `paths` on a 1500 x 1500 road grid takes 3,056 rounds. The median one changes 18,500 vertices and sends a few
kilobytes. Much of its time was a chain of about 20 thread wake-ups and 5 network hops, six of the wake-ups for the
[driver's pipe](isolation.md). The aim was a round 2.5 times faster than that of ce631d0.

## Options

| Option | What it does |
|---|---|
| **Join small batches, and merge them on the step's thread** | Each task thread sent its own last batch to each neighbour, and the receiver started a task for each. Up to 16 KiB now go as one message and wait for the step's thread, which is about to be woken anyway. Only a sender's last batch may wait, since an earlier one may hold credit that the sender needs |
| **Write to the pipe directly** | Frames acknowledge what has been read, so a sender knows when one is sure to fit in the pipe's 4 KiB, and writes it without the writer thread. A paused child still cannot block its node. This removes two of the pipe's six wake-ups |
| A Unix socket on the two event loops | It would remove four. But it needs a path, permissions, and an order between its messages and the exit report on the pipe. Not built |
| Take the leader off a round's path | Checkpoints and moves are decided between steps, and the driver would need a port and credentials. Not built |
| Busy polling (b568742, since removed) | Event loops and a waiting task poll instead of sleeping, while steps begin under 10 ms apart, the machine has 8 cores or more, and `/proc/loadavg` shows no more runnable threads than cores. It costs up to four cores for each executor meanwhile. Time spent polling is left out of what the slow-machine detector is told, which it would otherwise take for a fast processor |
| Idle task threads poll too; no separate network threads; no customised method handles in the wire codec | Each tried once, with polling: 3.35, 3.59 and 3.61 ms against 3.64, which is within the noise. Not kept |

## Measurements

**The aim was missed.** These are from a 32-core machine with a load average near 30, so they are rough. 4 workers of 4 threads,
TLS and checkpoints on, run in turn. All outputs were identical. `bench/jobs/run WORK roads` runs the same job.

| Median round, ms | Run 1 | Run 2 | Run 3 | Run 4 |
|---|--:|--:|--:|--:|
| ce631d0 | 3.08 | 4.33 | 4.85 | 3.09 |
| With job processes, before these changes | 3.89 | | | |
| Joined batches and direct writes | 3.66 | 3.59 | 4.90 | 2.87 |
| And polling | 3.64 | 2.64 | 2.62 | 3.07 |

We took the round to be nearly empty, but its slowest worker computes for about 1.2 ms. That alone is about all that the aim
allows, so removing wake-ups cannot reach it. In a profile of the executors, kernels and commits were 44% of the samples, the
reflective wire codec 7%, and TLS 12%.

**Wrong guess: that polling helps.** On a quiet 32-core machine, pinned to 16 cores and run in turn, it lost every time, and used
more processor time. So it was removed. The round is as fast as at ce631d0: what was gained went to the driver's pipe.

| Median round, ms | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|
| ce631d0 | 6.19 | 6.39 | 5.46 |
| With polling | 6.97 | 6.36 | 5.68 |
| **Without** | 6.54 | 6.08 | 5.21 |

**Wrong guess: that running an action on the caller's thread helps.** In cfe2e686 a thread that finds the event loop idle runs its action
itself, under a lock, which removes about half of the remaining wake-ups. On a quiet machine the difference was no larger than that between
two runs of one build. It also let any thread run the protocols' code, so 7400d0ee removed it.

| Median round, ms | Runs |
|---|---|
| ce631d0 | 5.2 |
| Actions on the caller's thread | 5.9, 5.8 |
| The same, without separate network threads | 6.1 |
| **Actions on the loop's thread** | 6.9, 5.9 |
