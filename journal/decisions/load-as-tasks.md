# The load as tasks

Date: 2027-01-08. Status: standing.

## The problem

The first load was all or nothing, and it is half to three quarters of a ranking job. With numbers, survivors kept their parsed splits, but only until the shuffle began, which freed blocks as it sent them.
With text ids any fault started it again. On twelve workers with a kill every tenth of the job's length, the load reached its last stage 14 times and never ended. A death in the rounds had all splits parsed again that might have fed the lost partitions, which for unsorted input is all of them.

## What we built

[The architecture](../../docs/architecture.md#one-load) describes it. The choices were these. Only the rows marked *measured* were built both ways; the others were decided by argument.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Where is the plan recorded? | Nowhere central. A stage is named by a hash of its command and inputs, decisions are kept by every worker, and each epoch asks what they hold | In the metadata store. It would take a write for each decision and a limit on its size, and when no worker survives there are no results for a plan to describe. A store of results changes that: decisions must then go there too |
| Who schedules? | The driver deals a stage's tasks once, and workers steal from neighbours and back up each other's stragglers | A central queue. It balances better, but puts a round trip before every task, and one paused worker would stop all |
| When does a task start? | When its input stages are whole. Stages that do not depend on each other share a step | When its own inputs exist. Every edge of this graph of stages is all to all or needs a decision in between, so there was nothing to overlap |
| What is a result on the disk? | A run of blocks in a file that the stage's tasks on one thread share | A file each. An open temporary file takes two descriptors, and a megabyte of buffer once the cache is full |
| Where in memory? | Slabs, up to an eighth of the heap | Small arrays, *measured*: the collector took 2.6 to 3.4 of the 32 processor seconds of a load, against 0.6 to 1.8 before and at most 0.5 with slabs |
| What is a built partition? | Its rows: numbered, merged, and with changes applied. For sorted input it shares the blocks of the scan | Its layout. That combines the far edges of all a worker's partitions, and depends on the heap and on the job. So a new owner parses nothing, but lays the edges out again |
| How does the layout survive? | Its builder is paused by the end of an epoch, between two blocks of rows, and goes on in the next | A task for each partition would send a total for each partition in every round. Letting the builder ignore the end of the epoch would make every recovery wait for it |
| Who cuts a block at a partition's end? | Its holder, if under half is wanted, and otherwise the consumer | Always the consumer, *measured*: 46 KB moved in place of under 10 in the test of sorted input |
| Who gets lost partitions during a load? | One each, for as many workers as possible | The replacement gets all, *measured* below, though on half as many workers |

Samples are now drawn for each task, and grouped by the worker that was meant to run it, so stealing no longer changes the ranges. [Shares by speed](shares-by-speed.md) stay, but only for workers below 80% of the median. They should go once partitions move between rounds.

## What faults cost

PageRank, 30 rounds, a checkpoint every 5, one-thread workers pinned to four cores of a machine whose load average was 60 to 180 on 32 cores. Single runs, and T itself varied by up to 40% between runs. Every job that ended had the output of a run without faults.
A killed worker loses its disk, and a cold one replaces it.

| Input | Workers | T | Its load | A silent death at 70% of the load | A kill every T/10 |
|---|--:|--:|--:|--:|---|
| 400M `crawl` numbers; the replacement gets all lost partitions | 8 | 37 s | 22 s | 1.21 T | Not loaded at 3 T; builds shared the cores |
| 600M `crawl` numbers | 16 | 88 s | 56 s | Not run | Loaded at 83 s |
| 200M `crawl` links as rows of URLs | 16 | 105 s | 80 s | 1.14 T | Loaded at 129 s |
| 100M `sites` links as rows of URLs | 12 | | | 1.13 T | Loaded at 3.5 T |

*A wrong guess:* that keeping results would be enough. A load ends only if one worker's whole share can be made again between two faults. On one cold worker that takes as long as the load itself, so it has to be spread.
Each kill also takes one Nth of all that is done, so eight workers at that rate gain about as much as they lose.

**None of these jobs finished under a kill every T/10.** After the load, a cluster of under 32 workers still gives all lost partitions to the cold replacement, and such a recovery took 6 to 10 s, about the time to the next kill.

The last row shows another limit. Its files cannot be split, each took 3 s to read, and an epoch lasted 3.5 s. The end of an epoch aborts the survivors' tasks too.

## Without faults

Two workers of two threads on the same four cores, fresh processes, 200M links, in turn with 05501d78. The ranks were bit-identical.

| Seconds | 05501d78 | Now |
|---|--:|--:|
| `crawl`, sorted: load; whole job of 10 rounds | 7.7, 7.2; 10.9, 10.4 | 8.2, 7.7; 12.0, 11.3 |
| `sites`, in the order of fetching | 8.0, 7.9; 10.7, 11.0 | 7.6, 8.5; 11.0, 11.9 |
| 600M `crawl` on one worker with 3 GiB: load | 24.8 | 25.8 |

So numbers load 0 to 7% more slowly, and the job takes 3 to 10% longer. The driver's check of the options, which is not part of this change, takes 0.2 s of that, and the last checkpoint some more. Rows that are kept cannot lend their memory to the later stages, so executors touch 0.3 GB more for sorted input, and 0.7 to 1 GB more for unsorted.

Processor time of the executors, from `perf`, for `crawl`:

| ns a link | Now | Floor, from bare prototypes on another processor |
|---|--:|--:|
| zstd | 26 | 27 |
| Parsing | 6 | 7 |
| Rows, samples and layout | 33 | 19 to 28 |
| Compiler, interpreter and collector | 38 | 6 to 13 |
| Kernel and copies, mostly clearing fresh pages | 22 | With the layout |
| All | 130 | 66 to 91 |

By step, 3.6 s go to reading, 0.1 to samples, 0.1 to partitions, 2.0 to the draft, and 1.3 to keys and replies. For `sites` the partitions take 1.2 to 1.7 s.

We did not build sorted input straight from the parser. The ranges are not known while it is parsed, the rows are what a recovery needs, and writing and reading them takes only about 6 of the 130 ns. What is over twice its floor is warming up, which is fixed for each process, and fresh memory.

## A thousand workers

`LargeLoadTest` in the simulator, with one death while the input is read. The files are tiny, so this counts messages and says nothing of time.

| Workers | Splits | Steps | The leader's messages, for the whole job | Their bytes |
|--:|--:|--:|--:|--:|
| 140 | 2,240 | 15 | 50 | 0.6 MB |
| 1,000 | 128,000 | 15 | 50 | 17 MB |

That input is sorted. With unsorted input every partition asks every worker once, which has not been run on a large cluster.

## The output

Parts that survivors have written were already kept. But the last round was saved only if it was due and seemed worth it, so a fault during the output repeated rounds. It is now always saved, beside the output.
Rounds are still repeated if the fault comes before that checkpoint is recorded, if an earlier one was still being written, or if the program did not say how many rounds it expects. Parts are written by the owners of their partitions, so they are not stolen or run twice.

## What is left

- **Spread lost partitions in the rounds too** (`Assignment.placeOrphans`), and even them out afterwards. A load that has spread them can also leave a worker with up to 1.5 shares, and a replacement with very few.
- [Tasks under frequent faults](tasks-under-churn.md) continues this entry.
- **A planned move** copies built partitions only from members, so a drained worker's are made again from the rows and the input. `Stages.place` is the operation to extend.
- **Results in a shared store:** `Result.blocks()` is a whole result, `Transfer` has its encoding, and `Holdings` needs a holder that is no worker.
- Records and vectors stay in their tables' own form, on their owners. They survive a fault, but are not stolen, run twice or copied.
- A serving job's import and its load of the saved input still start again after a fault before the first checkpoint.
