# Judging machines by the harm that they do

Date: 2027-01-05. Status: standing.

**The problem.** The old detector asked whether a machine looked unusual, and a busy healthy one often does. Of twelve verdicts in two jobs on 600 VMs,
eleven were for round trips of 120 to 340 ms, most of them within one second of a load. An independent check saw two more just after a leader was paused. Meanwhile
real faults fell between the detectors: an executor that always crashed on one machine failed the job, and one that never started delayed every job by 30 s.

## Slow machines

| Option | Verdict |
|---|---|
| More exceptions in the weight of a sample | What we had. Each fitted one run, and no run kept its samples |
| Only who is last at the barrier | A hot key looks the same, and a slow link makes its peers late |
| Both: an outlier for the work it was given, while the others are idle (kept) | Skew gives no outlier. An outlier that nobody waits for costs nothing |

While a machine's latest sample is an outlier, each job charges it the idle share of its median executor, less a tenth or the machine's share of the
workers. When the sum reaches the cost of a move, the machine is named and left out, as in ski rental (`Judge`). Storage avoids it after 2 s of outliers.

If the open step waits for that machine and few others, it is charged in full. That is the only charge for a disk, since storage goes around it.

Three cases are not measured waiting, and say so in the code. During the first load, when the others have work of their own, an outlier is charged for all its busy time. A slow disk is named, but not left out, once storage avoids it.
An idle serving job leaves out a named machine at once: without that, seed 6000000054 kept one for 46 s.

As in Lifeguard, a starved observer gives no evidence. A sampler takes its own loop's lateness off its round trips, and probes only peers that it has heard from, so no probe waits for a handshake.
The best round trip of any job on the machine counts. The leader ignores samples for 3 s after its election or a pause, and any resource that is an outlier on over a quarter of the machines.

The margins stayed at 2.8, 5 and 8 times the median. The costs of a move (1.5 s, plus an eighth of a load or half a recovery) are estimates from [earlier runs](slow-machines.md) on 100 VMs.

On one busy machine, the check's scenarios `slow_worker`, `steadily_slow_worker` and `slow_link` held, and `RecordedSamplesTest` replays their samples. It also replays 100 s of a load on 94 healthy VMs,
in which the worst machine had about ten outliers in 200 samples, and names nobody.

The first version was tried on VMs. It named no link on fresh JVMs, where the old detector had in three runs of three, and left out a slow link after 8 s. It had two faults:

- It charged a slow processor only for idle time, of which a load has none. One at quarter speed was named after 70 s, and the job took 154 s against about 110.
- On 96 VMs one machine was named for its processor in three light jobs, and two rolled back near their end, which cost more than it saved. No samples were kept, so it may really have been slow.
  During output, a slow processor or disk now gets as long as the rollback would repeat, and 5 s at least.

Two simulated tests later showed weaknesses with disks. When all twelve disks stalled, the two in use were named, since the idle ten looked healthy. And a slow disk that had delayed a recovery by 2 s stayed.
Each first got a special case (0a10a30f). Two simpler rules have replaced those:

- **A disk is named after 2 s of outliers during which another disk worked at a normal speed.** Storage avoids it without that comparison, since the others may be idle because they wait for it.
- **Waiting for a slow machine is no part of the cost of a move.** The cost is estimated from the last set-up, so a machine that slowed the set-up had made its own removal look dear.
  On VMs, a processor at quarter speed therefore stayed for a whole load of 31 s. It is now left out after 6.

We also tried charging a slow disk for all its busy time, like a link in a first load (141a1fbe, removed in 2951d2ac). It was simpler, but left out a disk that did no harm, and a job of about 59 s took 70.

A link that was slow for 3 s of every 6 was left out only after 32 s of rounds. Half of its samples were excused, because it was catching up at 10 to 23 MiB/s and so seemed busy with its own work.
The excuse now starts at 25 MiB/s. No healthy machine in the recordings gains an outlier by that, even at 40.

On 100 VMs a machine was named a second before the output ended, and the job reloaded for 14 s with nothing left to do. A move now waits until the program asks for another round (cc40a405).

A worker that is left out stays out until a move takes it back. Before, any new epoch took it back once its back-off had ended.

## On 16 one-core VMs

`rig run T six warm web web web+FAULT ...`: PageRank on 1.07B links, one run each, all with the same answer. Clean runs on warm JVMs took 54 to 62 s.
With T = 58 s, the limit of 1.25 T + 5 s is 77.5 s. Times are seconds; "on and off" is 3 s of every 6.

| Fault | Before (64128336) | After | What the job did |
|---|--:|--:|---|
| Processor at a quarter | **84.7** | 71.1, 71.8 | Left it out at 5 or 6 s, and loaded again |
| The same, on and off | 60.1 | 71.6 | Left it out after the load |
| Link at 20 Mbit/s | 64.2 | 69.1 | Left it out at 4 s |
| The same, on and off | **91.0** | 76.1, **80.1**, 75.6 | Left it out after 10 s of rounds |
| Disk at 5 MiB/s | 58.8 | 64.9 | Named it, and kept it |
| The same, on and off | 57.6 | 61.4 | Kept it |
| 200 ms of delay | | **78.7** | Left it out at 9 s. Clean runs just before took 61 and 64 s |
| 200 ms of delay on the leader | | **97.0** | Nothing. The load took 36 s against 16, and each round 0.2 s more |
| Processor, link and disk, on three machines | | 69.1 | Named all, and left out two |
| On the leader: processor, link, disk | 61.7, 55.9, 56.0 | | Nothing |
| The same, on and off | | 63.2, 59.6, 58.2 | Nothing |
| A silent death, for comparison | 64.9 | | |
| Executors that always crash | 65.9 | | Left it out, and named it |
| Executors that never start | 60.5 | 66.4 | The same |
| Six jobs at once, with no fault | **One worker left out** | Nobody | |

"After" is a6834f1e or, for a constant disk, three machines and second figures, 2951d2ac. In the third figure the job also kept its output off the machine, which it used to forget after 15 s;
that run and those with delay are of e184fa39's code. A delay that comes and goes was not run, since these VMs have no `netem`.

**A delayed leader misses the limit, and that is not fixed.** No sensor measures the leader, and it cannot step down for being slow.

On four cores of a machine at a load of about 120, the check's `slow_worker` and `slow_link` held, and `healthy_machines` and `failing_executors` blamed no healthy worker.
Those two broke their time limits, though: ledger rounds took up to 32 s, and one submission over 60 s.

## Failures

A crash excludes its machine from that job, as in Spark. The job is blamed when a second machine crashes at the same place with the same signal, or at the third crash, with no new round in between.
A kill may be an operator's, so it takes two. So does a storage failure on a small cluster, where the others have had no time to fail too. `System.exit` and the JVM's own out-of-memory error still fail the job at once:
fewer machines would cure neither. Silence with a full heap gets one more attempt.

An epoch used to wait for a starting executor for 2.5 times as long as half of them took, or 5 s more. With six jobs on one core, that left out healthy workers. Now the wait is charged like any other,
and the worker is left out once the sum exceeds both 2.5 times the median start and the cost of a death, 4.5 s. A process that uses no processor time is charged in full. One that does is charged at 1/2.5, the spread of healthy machines,
and not at all while the worker's own processes compete. A cost of two moves, 3 s, was too low: a simulated worker with 200 ms of delay was left out, taken in and left out again. No epoch waits for an executor that has failed to start.

## 600 workers and a one-core controller

`bench/joining/run PACKAGE SCRATCH CORE 7` starts 600 workers in 25 s, in one JVM, against a controller that shares a core with seven busy loops. With a whole core of that machine all joined at once, using half of it.

| | Fit | Taken for dead |
|---|---|--:|
| Before | `status` never answered within 8 s, from the 11th second to the 63rd | 86 |
| After | All 600, 8 s after the last start | 0 |

Nine of twelve thread dumps were in TLS handshakes or their set-up. It was congestion collapse: a worker dropped a connection that had been silent for 4 s, even one still in the queue, and dialled again. Until it had an answer it also sent
ten heartbeats a second. Now a dial gets 30 s, an unanswered worker sends less, a controller whose ticks are late asks for up to 1.5 s more between heartbeats, and certificates are not compressed. These were not measured apart.

## Serving jobs under bursts of faults

A new leader started every job's driver at once on its one core. A batch job now gives a recovering serving job up to 10 s. With five ledgers beside the counters, and the controllers on a third of a core, the first save
after killing the leader took 5.4 and 7.6 s, against 9.2 to 12.9 s in four runs before. A serving job on 16 workers or more also recovers without waiting for restarted workers' JVMs. The bursts on 132 machines have not been run again.

## What went wrong

- **The code did not shrink.** The aim was 700 lines fewer. The policy for slow machines is about as long as before, since tests need each of its sensors, and the handling of failures is new.
  Removing the special cases and the leader's shared context saved only about 170 more, with other merges: passing each class its own services costs nearly what they saved.
- A slow metadata store made a finished job look unfinished for 55 s: each client that timed out queued another write to confirm the leader. Those writes are now batched.
- The first version of giving way gained nothing, because a serving job that was starting its executors did not count as recovering.

## A recovery that waits for a machine named slow

Added on 2027-01-08. `SlowMachinesTest.threeMachinesThatAreSlowInDifferentWaysAreAllLeftOut` failed after an unrelated change shifted its timing. The third machine's disk was named slow in the middle of the
recovery that left out the other two. That recovery waited 4.7 s for it, and the job then kept it, since waiting from before a machine is an outlier counts as the cost of a set-up and so raises the price of leaving it out.
A recovery now keeps what it has loaded. So one that is held up by a machine that is named slow begins again without it, and does not weigh the cost. The limit of a quarter of the workers still ends that.
On 496 machines it ended only after 109 s, so [this now holds only for jobs without input](slow-machines-among-hundreds.md).
