# Slow machines

Date: 2027-01-05. Status: partly replaced by [judging-machines](judging-machines.md): only what is measured stands.
`SlowMachines` and `WorkerSelection` are no longer in the code.

**The problem.** On 90 machines, one disk at 5 MiB/s made the main job 3.2 times as long, and one link at 20 Mbit/s 3.6
times. A dead machine cost 5 to 8 s. Four estimators existed (a probe before loading, kernel times, late ticks, and weights
for output), and all watched only the processor. Kernel times also cannot tell a slow machine from a heavy partition, so a
skewed job moved its partitions once to find out. And the slow machine runs a DataNode, which everyone else reads from and
writes through.

## What to measure

| Option | Verdict |
|---|---|
| Who reaches the barrier last | Not tried. A hub looks the same, and a slow link or DataNode makes its *peers* late |
| A speed probe before each job | What we had. It misses whatever starts later, and speeds on these VMs last only minutes |
| Backup tasks, as in MapReduce | Not built. A backup needs the slow worker's partitions, which is the reload that we pay anyway. They do suit [checkpoint writes](slow-holders.md) |
| What each resource delivers while it is being waited for (kept) | It does not depend on the data, and names the cause |

Each executor samples three costs twice a second (`HealthSampler`), and the leader compares them with the median
(`SlowMachines`).

| Resource | Cost | Healthy one-core VM | With the fault | An outlier from |
|---|---|---|---|---|
| Processor | Time that tasks are runnable, over processor time | 1.3 to 1.9 in rounds; 2 to 8 during output | 5 to 9 in rounds; 8 to 20 during output | 2.8, and 2.8 times the median |
| Disk | Time that any thread waits, for each MiB | 1 ms or less | 50 to 250 ms | 42 ms, and 8 times the median |
| Link | The best of three round trips | 2 to 10 ms; up to 500 ms during a checkpoint | 200 to 500 ms | 100 ms, and 5 times the median |

The disk's waiting time is Linux's pressure stall information. The device's own busy counter showed 4 ms for a write that a
cgroup had throttled to 5 s.

## What to do about it

1. **Storage avoids the machine at once.** HDFS readers reopen their files, and writers start again from their spool.
2. **A job leaves out the worker** when it can spare it (`WorkerSelection`), and the worker has held it up for an eighth of
   a set-up (`Rebalancing`).

A slow processor still gets through a round and a checkpoint, so its partitions move at a barrier and nothing is repeated.
A link at 20 Mbit/s needs 11 s for a round, so there the job rolls back. During output it also rolls back, and keeps the
finished parts. A worker with a slow disk usually stays, since reads, output and checkpoints all go around it.

## Results

90 one-core VMs that are also DataNodes, 6 billion `web` edges from HDFS to HDFS, TLS, a checkpoint every 5 rounds. **Each
figure is one run**, and VMs differ by up to a factor of two. The events are in `bench/results/cluster/90-slow-machines/`;
the letter is the table there. Some hashes in its summaries are from before a rebase: those runs were on drafts of the commits from ca9b319 to 19994ec.
Delay was added from outside the rig, as its kernel had no `netem`.

| Seconds | From the start | From round 15 | During output |
|---|--:|--:|--:|
| Disk at 5 MiB/s | 59.2 (i) | not run | 60.6 (i)* |
| Link at 20 Mbit/s | 68.9 (h) | 60.6 (f) | 57.1 (i)* |
| 200 ms of delay | 57.2 (i)* | 67.5 (i) | 57.1 (i) |
| A quarter of the processor | not run | 61.9 (f) | 58.7 (i)* |
| Disk, link and processor, on three machines | not run | 69.5 (i) | 78.6 (g) |

The starred answers were not checked, for lack of time.  All others had the hash of a clean run.

| Table | Build | Clean, T | 1.25 T + 5 | 1.4 T + 5 |
|---|---|--:|--:|--:|
| f | Before jobs had processes of their own | 49.4 | 66.8 | |
| g, h | Fresh executors for every job | 62.3, 67.9 | 89.9 (h) | 92.2 (g) |
| i | Warm executors | 59.6 | 79.5 | 88.4 |

The clean run of table i flatters the others: it loaded in 16 s, and the later ones in about 12. With 55 s for T the limits
are 73.8 and 82, and all still hold. The aim of 1.1 T was missed for every fault that began in round 15: there a fault costs 11 to
15 s, of which 2 to 5 are for noticing, 3 to 4 for reloading, and the rest for slow or repeated rounds.

On 16 VMs, with T near 39 s, a slow processor from the start took 37.5 s. Hashed ids, three hubs and clean runs there gave no verdict.

## What went wrong

- **An idle link looks healthy.** Loading reads locally at first, so a narrow link was found after 11 s, and the whole load
  was repeated. A job's first probes now follow a megabyte of padding, and it is found after 1.6 s.
- **A loaded link looks slow.** Round trips reach half a second during a checkpoint. Ignoring loaded links altogether let
  200 ms of delay go unnoticed for 10 s, so they now count half, and not at all at a hub.
- **A healthy VM was called slow** during output: its DataNode and the network took four fifths of its core. It was not dropped,
  because the job ended first. The threshold is now half as high again while the machine's disks are busy. In the nine
  runs after that, no healthy machine was named. This margin is the thinnest, and has not been tried on 600 machines.
- **That allowance hid a slow processor** on one shared machine, whose disks were busy for other programs: a fault test failed.
  It now applies only while the job exchanges nothing. The same machine showed that a quarter of several cores costs only 2.2
  to 4.8, since the JVM's own threads count as supply, and it took 13 s to notice. Workers with several threads now have a
  threshold of 2.0, and one more run took about 7 s, so this measure still understates a stopped process. Neither change has been run on the VMs.
- **A slow disk went unnoticed for 120 s.** Disks were compared with the median of each machine's *worst* recent cost, and
  the traces showed idle disks with costs of seconds a MiB, from a stray small write. The median is now of averages. The simulator then showed
  that a stall of all disks at once outran those, so no disk is blamed while over a quarter of them are outliers.
- **Wrong guess: that avoiding the DataNode is enough during loading.** The worker then reads all its splits over the
  network, and loading took 33 s in place of about 20. It is now left out at once.
- **Three slow machines held all three replicas of some blocks** (16 VMs), and reloading took 101 s from a slow link.
  Readers now prefer a slow processor to a slow disk, and that to a slow link. That case has not been run again.

## Left undone

- A processor that is slow without being taken away, as when it overheats, is not noticed. Kernel times did notice that.
  Nor is a worker with fewer threads than the others.
- The disk counters are the whole machine's: one slow disk among many fast ones is missed, and so is one of several workers on a machine.
- A machine that runs only a DataNode is not measured.
- Of two workers, neither is blamed for a slow link, since both measure the same path. Before that rule, the first to report could be (seed 9007101070).
- No processor is blamed while the median worker gets under a tenth of the time that it asks for. Repeated pauses of all machines had
  made the idlest look slow (seeds 9420093 and 9423096).
- A verdict late in the first load repeats all of it.
- A new leader starts without verdicts.
- A silent death is still noticed after about 3 s. Shortening that was not tried.

## A worker that is stopped in short slices

`steadily_slow_worker` in `faults/` stops a worker for 18 ms of every 21. It was never named, and the job took 21.5 s against 7.0. We first guessed that sampling
every 17 ms misses the stops, but every 5 ms failed too. Logging the samples showed the cause. The worker's one task thread was runnable for 85% of the time, and that
was set against the processor time of the whole process, 43%, which on spare cores includes its other threads.

| Supply is | Verdict |
|---|---|
| The whole process's time | Right on one core, where the compiler and the collector take turns with the tasks. Too high on several |
| The task threads' time | Right on several cores, but on one a busy compiler looks like another program |
| The task threads' time, plus whatever of the other threads' did not fit on spare cores (kept) | One rule for both, so the lower threshold for workers with several threads is gone |

Collection pauses are taken out of the demand. The stopped worker now gets 24% of what it asks for, against a median of 77%.

## Healthy machines under heavy load

With 400M edges on each of 100 VMs, nine verdicts fell on machines with no injected fault in three jobs, and one worker was left out. Most were the VMs that were slowest anyway.

| What was seen | Likely cause | Change |
|---|---|---|
| Threads got 12 to 31% of their demand, in loading and output | The kernel and the DataNode were moving the job's own data | Network bytes, and disk bytes up to as many, count as work at 6 ns each. A machine that really has a quarter of its core cannot move much either. This replaces the allowance for busy disks |
| Round trips of 230 to 256 ms | All three probes left together, so one pause or burst delayed them all | They leave 100 ms apart. On a machine that moves 10 MiB/s an outlier counts a quarter, where it counted half |
| A worker was left out 8.7 s into a load, at once | A load's first seconds had no waiting time | The worker must stay slow for a further quarter of the time that would be repeated |
| The next job began without three workers | A worker that is left out sends no samples, so nothing could clear it before its 90 s were over | A job heeds only verdicts confirmed since it began. A machine that is still slow needs two samples to be left out again |

The causes are inferred from the events, as those runs kept no samples.

## Workers that are busy with their own jobs

An independent check ran six jobs at once on 132 one-core VMs, and restarted workers in bursts. It saw 1,606 `slow_machine` events, and no update was saved
for 252 s. Each restarted worker started six JVMs, and was named slow for it. Each verdict ended the epoch that was being set up, and the next epoch's
handshakes drew the next verdict.

| Cause | Change |
|---|---|
| A sample is of one executor, which sees the other five as a slow processor and a slow link | The worker measures all its children (`ProcessorContention`). While several together fill its cores, neither resource is judged, and a path to it gets 30 s before it counts as broken |
| Nothing bounded how often verdicts ended an epoch | From the third time in two minutes, the job waits 4 s longer, doubling up to 64 s |
| A recovery waited for restarted workers, and then ran at their pace | From 16 workers it does without those whose executors compete, up to a quarter. They join by a move |
| Below 129 workers a job changed from the grid to direct exchange, so every executor dialled about 100 more peers | A job keeps its grid until half its workers are gone |

Adding up the executors' own samples was considered first. It misses JVMs that have not joined an epoch yet, and those were the busiest.

With one job, three VMs were named for round trips of 0.6 to 2.2 s during the output of 40B edges. The one that we looked at had no idle time, and spent it on its DataNode and the
network. A link that reads or writes files at a quarter of the median rate is no longer an outlier. That run kept no samples, so the quarter is a judgement.
Another VM was named for 118 ms while it was loading; up to 150 ms no longer counts when the tasks keep the processor busy.

The changes for several jobs had only been simulated when this was written; `faults/results/` has the later checks. With one job of 40B edges, the next run on 100 VMs named
and dropped no healthy machine.

## Results of the second series

67M `web` edges on each one-core VM, from HDFS to HDFS, with TLS, 16 partitions a worker and a checkpoint every 5 rounds. **Each figure is one run**, and every answer had
the hash of a clean run. These VMs were slower than those of the first series.

| Table | Build | Workers | Clean runs, s | T | 1.25 T + 5 | 1.4 T + 5 | Events in `bench/results/cluster/` |
|---|---|--:|---|--:|--:|--:|---|
| m | 161a79de | 100 | 69.1, 68.5 | 68.8 | 91.0 | 101.3 | `100-slow-machines` |
| n | 8aaa099c | 90 | 75.4, 70.5 | 73.0 | 96.2 | | `90-slow-machines` |

| Seconds | From the start | From round 15 | During output |
|---|--:|--:|--:|
| Disk at 5 MiB/s | 75.9 (n) | 71.4 (m) | not run |
| Link at 20 Mbit/s | 72.5 (n) | 83.2 (m) | 75.7 (n) |
| 200 ms of delay | 83.3 (n) | not run | 76.4 (n) |
| A quarter of the processor | 74.8 (n) | 79.5 (m) | 74.2 (n) |
| Disk, link and processor, on three machines | **102.0** (m) | 89.4 (m) | 75.2 (m) |
| A silent death; the limit is T + 10 | | **79.6** (m) | |

```sh
kit/rig ... --seed 4177 run m web/16 web/16 web/16+death web/16+three web/16+slow-mid web/16+link-mid web/16+disk-mid \
  web/16+three-mid web/16+outside unsaved/16 web/16+three-output
kit/rig ... --seed 7741 run n web web web+outside web+outside web+outside web+slow web+link web+disk web+link-output web+slow-output
```

The first case of each table ran on fresh processes, and is not counted. Delay was added by hand: in n-2 a few seconds after the start, and in n-4 as the output began.
It came too late for m-8 and n-3, which are therefore the second clean runs. It was still on when n-5 began, so that run had a slow processor and a delayed machine.

**Misses.**

- Three slow machines from the start took 0.7 s more than the limit. That run came straight after the death, and its rounds took 1.7 s against 1.1. HDFS may still
  have been replacing the lost blocks; we did not check, and did not repeat it.
- The death cost 10.8 s. Its events add up to more, about 13 s, so the other phases were quicker than usual in that run. Noticing took 1.3 s and recovering 7.0, and four rounds were repeated.
  In four recoveries and moves, reading and building the lost edges took 3.1 to 3.9 s, and restoring 1.2 to 1.9 s. The lost worker's text lies on eight machines at most, and they read all of it.
- Checkpoints added 13%: the job took 60.7 s without them. The limit is 8%. A checkpoint took 1.3 to 1.5 s, which is 1.1 to 1.5 rounds; the aim is half a round.
- One healthy VM was named for a round trip of 447 ms, while fresh processes were loading in n-0. It was not left out. No other healthy machine was named in the 21 jobs.

Every worker exchanges directly with every other at this size, so the busiest had 104 peers against a median of 101.
