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

Three cases are not measured waiting, and say so in the code. A slow link or processor is charged for all its busy time during the first load, when the others have work of their own. A slow disk is named without any waiting, since storage goes
around it. An idle serving job leaves out a named machine at once: without that, seed 6000000054 kept one for 46 s.

As in Lifeguard, a starved observer gives no evidence. A sampler takes its own loop's lateness off its round trips, and probes only peers that it has heard from, so no probe waits for a handshake.
The best round trip of any job on the machine counts. The leader ignores samples for 3 s after its election or a pause, and any resource that is an outlier on over a quarter of the machines.

The margins stayed at 2.8, 5 and 8 times the median. The costs of a move (1.5 s, plus an eighth of a load or half a recovery) are estimates from [earlier runs](slow-machines.md) on 100 VMs.

On one busy machine, the check's scenarios `slow_worker`, `steadily_slow_worker` and `slow_link` held, and `RecordedSamplesTest` replays their samples. It also replays 100 s of a load on 94 healthy VMs,
in which the worst machine had about ten outliers in 200 samples, and names nobody.

The first version was tried on VMs. It named no link on fresh JVMs, where the old detector had in three runs of three, and left out a slow link after 8 s. It had two faults, **whose corrections have not been run on VMs**:

- It charged a slow processor only for idle time, of which a load has none. One at quarter speed was named after 70 s, and the job took 154 s against about 110.
- On 96 VMs one machine was named for its processor in three light jobs, and two rolled back near their end, which cost more than it saved. No samples were kept, so it may really have been slow.
  During output, a slow processor or disk now gets as long as the rollback would repeat, and 5 s at least.

Two simulated tests later showed weaknesses with disks. When all twelve disks stalled, only two were in use. They blocked the checkpoint, so the other ten stayed idle and looked healthy, and the two were named.
Now a disk is named without waiting only if it was slow from a second before another disk did work at a normal speed until a second after. Storage still avoids it after 2 s.
In the other test a slow disk was first used by the recovery that left out two other machines. It delayed that by 2 s, was named, and stayed, since checkpoints went around it.
Now a named disk that held up an epoch's set-up is charged as if the job waited for it, for as long as it stays slow. A longer back-off was tried first, and still failed on 4 seeds of 24.
One weakness remains: a move that leaves out one slow machine takes back any other whose back-off has ended.

## Failures

A crash excludes its machine from that job, as in Spark. The job is blamed when a second machine crashes at the same place with the same signal, or at the third crash, with no new round in between.
A kill may be an operator's, so it takes two. So does a storage failure on a small cluster, where the others have had no time to fail too. `System.exit` and the JVM's own out-of-memory error still fail the job at once:
fewer machines would cure neither. Silence with a full heap gets one more attempt.

An epoch waits for a starting executor until 2.5 times as long as half of them took, or 5 s more, and only once in a job. It does not wait for one that has failed to start.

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
- A slow metadata store made a finished job look unfinished for 55 s: each client that timed out queued another write to confirm the leader. Those writes are now batched.
- The first version of giving way gained nothing, because a serving job that was starting its executors did not count as recovering.
