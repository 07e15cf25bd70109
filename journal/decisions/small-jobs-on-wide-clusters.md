# Fixed costs on hundreds of small machines

Date: 2027-01-10. Status: standing.

**The problem.** On 496 one-core VMs, ab0fbc26 took 44.6 s for 500M `rmat` links, where 25 are wanted, and its rounds on 40B `crawl` links took 3.5 to 5.4 s. These are single runs on busy hosts.
Moves away from slow workers were 8 s of the first. This entry is about the rest, from the workers' logs and counters.

| `rmat`, 1M links a worker | Seconds | Why |
|---|--:|---|
| Until the partitions are built | 9.4 | Six steps, each of which waited for a cold or stalled worker, and 3 s of a cold driver. 47 workers had not warmed up |
| Building them | Over 4 | Every worker fetched 4,000 tiny pieces, through relays |
| 30 rounds | 15.9 | The median worker computed for 20 ms of 440. The rest was the longest stall that any host imposed |
| Output and commit | 7.2 | 1,984 files, and each worker first loaded Hadoop's client |

## What was kept

| Change | Evidence |
|---|---|
| **Small pieces are pushed** through the shuffle, in a step before the one that would fetch them (`Pushed`). They are only a cache, so a recovery is as before | On 289 simulated workers, a worker sends 65 batches in place of 1,088 requests and answers, and 4.5 MB in place of 5.5 |
| A scan whose tasks would be under 8 MiB has fewer, but at least two a thread. Above 128 workers each sends an eighth of the sample that counts vertices | A quarter of the pieces. The leader is sent 1.4 KB a worker, where it was 7 to 8 |
| **A light job gets one partition for each 32 MiB of a worker's share,** above 128 workers. It must be a batch job on one graph of numbers, which only sends a few numbers along edges | 496 files and messages a worker, in place of 1,984. It costs a second, warm, start of the epoch. A death doubles one survivor's 20 ms |
| **An idle executor loads Hadoop's client** after its first quiet second, and one whose job writes to HDFS does so as the job begins | A first write takes 0.5 processor seconds in place of 2.0. On two local one-core workers the output took 1.4 and 1.6 s, against 2.7 and 3.0 |
| **Shortcuts open for each pair** that has moved an eighth of a window, and not to all peers at once | Sorted input is fetched from one to four workers, yet the median worker had 218 peers. With nothing to do, a VM with about 300 spent 13.4% of its core outside the job, and one with about 150 spent 10.1% |
| **On a grid, a bare acknowledgement waits half a second** for a message to carry it. A silent path is noticed that much later | A worker sent one for most batches. On 144 simulated workers a round's 22 batches caused 12 to 24, and now none. The VMs' light rounds suggest half a millisecond for each, or a tenth of a round's processor time |

**The aim of 25 s is missed.** All but the last change have since run on 248 such VMs, in e2a4563a, which kept its slow workers. These are single warm runs:

| Partitions a worker | Load | Rounds | Output and commit | Together |
|---|--:|--:|--:|--:|
| 2, as now | 13.3 | 20.5 | 3.8 | 37.6 |
| 8, as before | 11.1 | 22.8 | 5.1 | 38.9 |

That difference is less than runs differ by. The median worker still computed for 22 ms of a round of 0.6 s, while hosts took 0.26 s a round from the worst hundredth. So stalled machines decide this job, and not its messages.
The `crawl` job's median worker had 38 peers. No other change has been timed alone on real machines.

## What was not

| Option | Result |
|---|---|
| Fewer workers for a small job | Earlier runs took 39 to 45 s on 100 VMs, 28 on 256 and 26 on 996. In this run's logs, a random half would have shortened a round's computing from 0.29 to 0.25 s, before its doubled work |
| Only the workers whose hosts have taken least time since they started | By the same logs the best half gives 0.18 s, and the best nine tenths 0.26. It needs a new sensor, and does nothing for large jobs |
| Hadoop's classes in the start-up cache | 1.9 s in place of 2.3. Their initialisers take the time, and not their parsing |
| No optimising compiler | A cold executor takes 3.2 processor seconds in place of 5.6 for this share. But it is started before its job is known, and a thread whose priority was lowered cannot be raised again without privileges |
| That compiler's thresholds 25 to 400 times as high | 4.3 to 4.5, in single runs. Larger jobs [gain nothing](start-up.md), and the warm-up would compile less |
| A warm-up that begins with generated numbers, so that a few idle seconds help | After 9 s of standing, a small job took 5.2, 6.3 and 5.4 s against 6.4, 5.5 and 5.8, on a busy machine. That shows no gain |
| A tree of commands that follows the grid, with two levels | Not built. A command reached the median worker 20 ms after the first, and 23 sends in turn would take as long as the level that it saves |

## A round of the large job follows its bytes

Over 473 workers in rounds 2 to 5, a round took 2.6 processor seconds on the median one and 3.7 on the busiest, and hosts took up to 2 s more. Each MB that a worker sent or received cost 6 ms.
That and the speed of its core explain three fifths of the variance. **Its edges, from 27M to 134M, explain nothing,** and nor does the cost by which ranges are cut. Half of the bytes are relayed for others: 27 to 88 MB a worker.

Weighing keys more in that cost would shorten a round by about 8%, by estimate. It was not done: the worker with most edges already ends the load 15 s after the median one, and the fullest holds 3.2 of its 4 GiB.
