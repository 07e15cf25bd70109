# What a byte costs on real machines

Date: 2027-01-10. Status: standing.

**The questions.** At the target a worker spent 348 core-seconds outside the job's own code, on 38 GB of network and 48 GB of disk. One machine has neither a link nor such a disk.

1. Which parts of that are ours to save? Eight workers of four cores answer that.
2. What do the scan and the output wait for, when a wide store is loaded unevenly? That needs 24 workers and 24 DataNodes.
3. What do the target's faults cost, once repairs run beside the remaining tasks? A tenth of 24 workers is only two, so that took half of the target's width.

All figures are single runs on shared VMs of four cores and 16 GiB, whose network is tunnelled through their own cores.

## A profile of the scan

aa94e8a0 on eight workers, with 750M links each. These are the core-seconds of one worker in 95 s of its scan, from `perf record -a` at 199 Hz.

| | Seconds | |
|---|--:|---|
| The scan's threads | 232 | zstd takes 92, and no Java method over 8 |
| Idle | 53 | Nearly all of it waits for HDFS. For the last 15 s, over half of the cores did |
| The tunnel and its kernel threads | 25 | Not ours |
| Sending, receiving and storing names | 30 | TLS takes under 2. **The first touch of fresh pages takes 9** |
| Hadoop's client | 5 | |
| The compiler and the collector | 7 | |

*The wrong guess was that copies and encryption were worth removing.* They are a few percent. What was ours to save were the waits, and garbage: a gigabyte of fresh pages costs these machines about 2 s, also inside a collection's pause.

## What was changed

| Change | What it gains by itself |
|---|---|
| **HDFS is read ahead,** by the ranges that S3 uses. The window grows from 1 to 32 MiB, so a sample wastes little | The scan's cores waited for data for 5% of it, where they waited for 13% on eight machines and 8% at the target. Those were other machines. Not timed in turn |
| **A large heap's young generation is capped** at 160 MiB a thread | The median worker held 9.8 GB, for 12.1. The same run had other changes, but before it a worker with 0.58 of a share had filled its heap too |
| **A large heap grows until a fifth of it is free,** and not two fifths | With `--store` and faults the median worker held 10.6 GB, for 12.0 on other machines. Other changes came with it |
| **A finished job's heap is collected a second later** | The collection came while timers still led to the job's 7 GB, and the next job then took 12.4 GB. Not run on machines |
| **A slow holder's names come from the store** (`StoredNames`), once it has kept a reader waiting for half a second | See below |

*A wrong turn:* the retained heap was first blamed on young garbage, which a concurrent collection takes for live. A full collection at the same moment freed no more.

## The output's tail

On 24 workers the output took 49 s, and 45 s on the same machines with another build. Most workers had written their own parts after 16 s, at 200 to 240 MB/s.
One had lost half of its processor to its host, and its link then carried 25 to 60 MB/s. Others borrowed its parts, but had to fetch their names from it, which are two thirds of a part's bytes. So lending gained almost nothing.

| Option | |
|---|---|
| More streams, or even loads for the DataNodes | They were not the limit: half of them were idle after 20 s |
| Copy a slow worker's names away during the rounds | It is the one that the rounds wait for, and is never idle |
| Always read other workers' names from the store | A small job would wait for a remote store, where its neighbour answers at once |
| **Take whole buckets from the store once their holder is slow** | Chosen. In the simulator the slow worker sends under half of its bytes. Not timed by itself on machines |

A job without `--store` still waits for such a link.

## Before the scan

With 16,384 files on a local HDFS, the driver spends 1.3 s on loading Hadoop's classes, 0.5 on the listing, 1.1 on the blocks, 0.5 on checks and 0.5 on binding the format. On the VMs the scan began after 5 to 9 s.
Warming the spare driver would save under 1% of the job, and cost every controller Hadoop's memory, so it was not built.

## The runs

| Build | Workers | Links | Faults | Scan | Merge | To the first round | Rounds | Output | All |
|---|--:|--:|---|--:|--:|--:|--:|--:|--:|
| 9179f68c, with reading ahead | 24 | 26B | None | 152 | 47 | 81 | 56 | 51 | **396** |
| 18dae286, on the same machines | 24 | 26B | None | 157 | 38 | 51 | 36 | 45 | **339** |
| The same, with `--store` | 24 | 26B | A death at 150 s | 167 | 49 | 58 | 37 | 30 | **344** |
| 10658680, with `--store` | 64 | 70B | The target's: 9 deaths | 173 | 50 | 58 | 58 | 29 | **380** |

The first two have the same hash. The third's output was still being read back when the machines were returned. The fourth's ranks add up to 1, and there was no other run of its input to compare with.
