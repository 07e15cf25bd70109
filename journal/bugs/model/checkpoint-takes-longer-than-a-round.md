# A checkpoint of PageRank takes longer than a round

Date: 2027-01-06. Status: open.

**Found by** an independent check of the promises; the case is `checkpoint-takes-longer-than-a-round`. The brief asks for well under one iteration. No answer or saved data is affected.

**The search for needless waits** found none. Between the barrier and the record, no step waits for a timer, a tick or a heartbeat while all disks work and the job has three workers.
These are the times since the barrier, in the last seven checkpoints of one run. It had 100M `web` links, three workers of one thread and three controllers, on three cores of a busy machine. A checkpoint held 29 MB.

| Stage | Ends after, ms |
|---|--:|
| Every worker has its snapshots | 2 to 9 |
| The last worker has packed them, and sent three copies | 260 to 410 |
| Every copy is synced | 270 to 510 |
| The manifest is on three disks | 290 to 530 |

So about four fifths is packing and sending, on processors that the next round also wants. The disk alone took 0.07 to 0.12 s for as many bytes.

**Tried.** Making every round [wait for the write](../../decisions/checkpoint-first.md), however short it is. That only shows the limit, since a slow disk would then hold up rounds. Each row is the median of one run.

| Run | Checkpoint, s | Round, s |
|---|--:|--:|
| As above | 0.42 | 0.22 |
| Rounds wait for the write | 0.32 | 0.18 |
| The case's own job, on the same three cores | 0.64 | 0.46 |

Even with the processors to itself, a checkpoint takes nearly two rounds. What is left is faster packing, or fewer copies. The first is work on speed, and the second gives up durability. With 40B links on 100 machines, a checkpoint [took 0.7 of a round](../../decisions/checkpoint-first.md).

With the target's share on 24 VMs, one [takes two to three rounds, and adds about half of one](../../decisions/rounds-at-the-target.md#checkpoints). Its bytes alone need about a round of the link.
