# Warming an executor before its first job

Date: 2027-01-10. Status: standing.

**The problem.** The main job took 19 s on a fresh cluster, and 12 when it was run again. The difference is about 6 processor seconds a worker, in the interpreter and the compilers.
That is a third of a small job, and under 1% of the target's.

## Options

`bench/churn/warm`: 80M `sites` links as URLs, on four one-thread workers with a core each, beside the controller. These are single runs on a busy machine, where equal runs differ by about 5%.

| Option | The first job, s | Its processor seconds | The second job's | Spent while standing |
|---|--:|--:|--:|--:|
| No start-up caches | 23.4 | 74 | 43 | 9 |
| [The caches](start-up.md), as packaged | 19.1 | 64 | 40 | 5 |
| And `AOTCompileEagerly`, with 5 s to do it in | 19.9 | 65 | 43 | 9 |
| Caches trained on 24M links in place of 2M | 20.8 | 68 | 42 | 5 |
| Those, eagerly, with the 647 classes of the training initialised, and 15 s | 22.1 | 72 | 43 | 11 |
| A sample job of 1M links, twice | 18.9 | 59 | 42 | 55 |
| Of 2M links, three times | 15.1 | 47 | 39 | 73 |
| **Of 5M links, twice** | 14.0 | 44 | 40 | 85 |

**Wrong guess: that the cache's profiles could be compiled ahead of time.** The JDK compiles a method early once the classes that it depended on are initialised, so initialising all of them should have needed no job.
It gained nothing. We did not find out why; the profiles omit lambdas, which most hot loops here call.

**Wrong guess: that a tiny job would do.** One of 1M links costs two thirds as much as one of 5M, and gains a quarter as much.

## Where the job runs

| Place | Verdict |
|---|---|
| The leader schedules a hidden job | Not built. It would show in records, admission and recovery, and need exceptions in each |
| The simulator, inside the executor | Not built. Its files, disks and scheduler would be what the compiler inlines |
| **The real nodes, on an event loop of their own, with files and a network in memory** | Kept. It opens no port and names no file, so a kill leaves nothing. It needs nothing of the worker or the leader |

The process is still unused as far as its worker knows, so it takes any jar. It stops as an epoch would, when the first real epoch begins in it, and whenever other processes use half of its cores.
Tests give their workers heaps of 1 GiB or less, which are never warmed.

## What it costs, and what is left

- About 20 processor seconds a worker, and 200 MB more of resident memory while it is idle.
- **A cluster that is given its job within 5 s of starting gains nothing,** and nor does `run` without `--cluster`. All of the gain needs 25 s on one core.
- **A replacement that joins a running job is warm only if it is left waiting.** Holding it back for 20 s to save 6 would lose.
- With a job submitted at four moments of the warm-up, on one core, that ended 48 to 65 ms after the epoch began. One recovery on one-core workers waited 4 s for a member that may have been warming up, which these runs did not reproduce.
- Drivers are not warmed. Of the 1.6 s that the first job still takes longer, 1.0 are the workers'. Hadoop's client, which costs a fresh driver seconds, is not loaded by this.
- Only PageRank on URLs is run. Other jobs gain what they share with it, and start with its profiles, as they would after it.
