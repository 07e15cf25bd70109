# The fixed cost of a round

Date: 2027-01-05. Status: standing.

**The problem.** Light work had not become faster ([earlier attempts](light-rounds.md)). The aims were `paths` on a road grid and 500M `rmat` links on 100 VMs,
each 1.5 times as fast as ab46c19e, and `SmallBatches` 1.5 times as fast as a plain loop. **`paths` comes close; the other two are missed.**

## Where a round's time went

A profile of all processes showed no one hot spot. In a median round of `paths`, the slowest worker's kernels and commit took about 2 ms of 6. The rest
was a chain of about 35 thread hand-offs, counted from the code:

```
program > driver's loop > pipe reader > leader's loop > network thread
  > root: network, loop, network > worker: network, loop, step thread > three more threads, one after another (kernels)
  > the same again (sending updates) > loop, network > neighbour: network, loop, step thread > the threads again (commit)
  > loop, network > root: network, loop, step thread, loop, network > leader: network, loop > pipe reader > driver's loop > program
```

On these VMs, waking a thread costs the waker about 50 microseconds. All tasks shared one pool, so a partition met another thread, and another core's cache, in every round.

## Options

`paths` on the 1500 x 1500 grid of `bench/jobs/run WORK roads`, 3,038 rounds, as 4 workers of 4 threads on 16 cores of a quiet machine. Each row adds to the
last that was kept. They are single runs, one after another.

| Option | Job, s | Median round, ms | |
|---|--:|--:|---|
| Partitions are dealt to threads in a fixed order. A thread sends its updates when it has no more kernels. A dense commit makes one pass over its bitmaps instead of three | 26.5 | 6.9 | Kept; not timed against the code before it |
| A pool for each kind of task, so that those threads are the same in every round | 22.4 | 6.2 | Kept |
| No network threads in an executor of up to 4 threads, or in the controller of one `run` | 19.6 | 5.4 | Kept |
| A driver runs an action on the thread that posts it | 16.7 | 4.5 | Kept |
| A waiting task yields for 1 ms before it sleeps | 16.8 | 4.4 | Not kept |
| Lower compile thresholds and generated accessors, in all processes | 15.4 | 3.6 | In part; see below |

The kept rows are dbabe256. Actions on the caller's thread [had been removed](light-rounds.md) for showing no gain, and for letting kernels' threads run the protocols.
A driver has neither kernels nor a network.

**The compiler.** These are seconds for 3,009 rounds that do almost nothing. The variants of a row ran side by side, twice, on a busy machine.

| Option | Without | With | |
|---|---|---|---|
| The JVM's own thresholds in the driver and that controller, which had five times those; and only the quick compiler in the latter | 17.2, 15.4 | 15.4, 13.7 | Kept (31640a8c). The first round is no later |
| Generated accessors there, in place of native reflection | 15.4, 13.7 | 15.7, 14.0 | Not kept |
| Executors optimise a method after 1,000 calls instead of 5,000 | 20.1, 19.3 | 19.5, 18.3 | Kept if they have several threads |
| Lower thresholds only for the network's and the shuffle's packages | 20.1, 19.3 | 19.9, 18.9 | Not kept |

The third is at the limit of the 5% rule. On the quiet machine it took `paths` from 20.5 to 19.1 s, and from 16.9 to 16.2. It costs a PageRank of 60M links 1 to 3% more processor time.

[Joining and deferring small batches](light-rounds.md) had not been timed alone. Without it, 3,000 such rounds that each send a few updates took 18.2 and 16.8 s
against 17.6 and 16.1, and 7 to 8% more processor time. It stays for the latter.

**Against ab46c19e,** in turn on a quiet machine, the job took 20.2, 21.2 and 20.1 s against 29.8, 28.1 and 27.3: **1.4 times as fast**. That was before the third option above.
With it, and on another machine, it took 19.1 and 16.2 s against 35.0 and 20.8. That machine's speed drifted too much for a ratio.

## Many small batches

A round of `SmallBatches` fetches and updates 800,000 keys, and takes about 200 ms of processor time: two thirds in the tables, and a fifth in the network.
The loop needs 7 ms for it, in one array. So this is work for each key rather than a fixed cost, and the aim is out of reach for a hashed table on four workers.
The job took 14.2 s against 21.4 for ab46c19e, in one pair. The version between them had taken 15.0 s on another machine, so little of that is due to this entry.

| Option | Nanoseconds an update, alone on a busy machine | |
|---|--:|---|
| The sender's hash map, with its draining | 25 to 32 | |
| That map, inserting without a branch | 16; but a third slower on evenly drawn keys | Not kept |
| A list with a direct-mapped index, with a branch on whether the key is new | 18 | For vectors and their elements |
| **The same without a branch** (`CombiningBuffer`, e62ba172) | 7 to 12 | Kept |

The list replaced two direct-mapped caches. In the job it took the sender's combining from 20 of 114 core-seconds to about 10. It sends 1.4% more entries than the map.
For keys that never repeat it is slower than the cache was: 12 to 15 ns against 8 in `bench/updates/run longs`, or about 4% of that job's processor time.
Its first version chose the place to read by the list's length, which chained every load to the one before, and was hardly faster than the map.

Two older optimisations were switched off, and both stay. Without `OwnKeyCombiner`'s array, rounds of PageRank by `update` need 12% more processor time.
Without the buckets of `LongMap`, merging into 2.5M keys takes 62 ns against 22.

## Light rounds on 100 VMs

**Wrong guess: that such a job is mostly interpreted.** Executors are reused from job to job. In a third run of 500M `rmat` links, the mean executor used 4.8 of the
job's 21 s. A round of 330 ms was 70 in the executor, 120 in the machine's network, and 140 idle, for 7 MB sent by each worker. So the cost is bytes, and the load and the
output take as long again as the rounds. Nothing in this entry was timed on those VMs.

In a first run the executors use 15 s of 45. On one machine, 42 to 45% of a fresh one-thread executor's time is the compilers'. None of these saved any:

| Core-seconds of all processes; 15M links on 3 one-thread workers | |
|---|---|
| As it is | 26.0 to 29.3 in four runs |
| Later optimisation; the serial collector; less unrolling | 25.4, 27.2; 27.6, 27.9; 26.2, 25.5 |
| Without the rules against inlining in `compiler.json` | 30.8, 33.3 |
| Without them, and with `InlineSmallCode=600`; or with `FreqInlineSize=70` | 30.2, 31.2; 28.2, 29.6 |

The last could replace the rules here, but it would also stop inlining in users' kernels, so the rules stay. Switching off the replay of the training run's
compilations changed nothing (59.1 core-seconds against 59.2, on 8 workers), so the training job was not extended. The quick compiler alone saves a sixth
of such a short job, and its later rounds take half as long again.
