# The memory of a graph's load, and of the job after it

Date: 2027-01-05. Status: standing. Follows [sorted-rows](sorted-rows.md) and [layout-in-files](layout-in-files.md).

**The problems.** With memory to spare, jobs were 13 to 24% slower than before the load became an external sort. With little, `components --memory 256m`
passed the check and then ran out of heap. And a death during the first load repeated the whole scan.

## Why the load was slow

In a profile of 100M `rmat` links the collector took 5.5 of 21.6 processor seconds, against 1.5 of 14.5 before. Nearly all of it was system time. Every block
that stayed on the heap was a small array, which a young collection copied into pages that had never been touched, while all threads waited. On these
virtual machines a fresh gigabyte costs about two seconds.

The temporary blocks of rows, buckets and keys now lie in pages of large slabs (`PagePool`), which the collector never copies. A stage frees each block as it
reads it for the last time, and the next stage fills the same pages. One limit, about a third of the heap, replaces four. An undirected graph has no sinks, so unless values
are sent along its edges its targets are no longer listed at all.

The load of 300M `rmat` links by 4 workers of 4 threads on a quiet 32-core machine, in seconds; three runs each, of which the first followed the build:

| Variant | Load | Kept |
|---|---|---|
| Pages in memory, and files beyond the limit | 9.0, 6.4, 6.3 | Yes |
| Always in files (a limit of 0) | 9.2, 7.2, 6.9 | |
| Runs of half the size | 6.8, 6.7, 6.5 | |
| Runs of a quarter | 7.6, 6.9, 6.7 | |

Of the 6.3 s, reading and sorting runs took 1.9, the shuffle 1.0, the merge 1.0, and building 2.1. During the shuffle half of the threads are idle, probably because one event loop carries
all the bytes. The old load knew its ranges from a sample, and so shuffled while it parsed. Sampling unsorted input first would allow that again, at the price of a second way to choose ranges. It was not built.

Whole jobs on that machine, with text input and a checkpoint every 5 rounds: seconds for ab46c19e and then this design, medians of three runs in turn.

| Job | With the pages alone | An hour's changes later, in all parts of Tessera |
|---|---|---|
| PageRank, 300M `rmat` links | 9.46, 11.11 (+17%) | 8.68, 10.56 (+22%) |
| PageRank, 100M shuffled with hashed ids | 7.21, 7.76 (+8%) | 6.48, 7.45 (+15%) |
| PageRank, 100M `web` | 3.77, 3.90 (+4%) | 3.81, 4.12 (+8%) |
| PageRank, 200M `web` with three hubs | | 5.18, 5.13 (-1%) |
| `components`, 100M `web` | 4.87, 4.77 (-2%) | 4.70, 5.09 (+8%) |
| `bfs`, 100M `web` | 3.24, 3.30 (+2%) | 3.39, 3.58 (+5%) |
| `harmonic`, 20M `web` | 4.66, 4.95 (+6%) | 4.87, 5.26 (+8%) |

**So the limit of 5% is still missed.** Between the two benchmarks the small loads grew by 0.13 to 0.18 s, and the cause is not established. A load of only 1M links takes about 0.2 s longer than in ab46c19e,
which alone is 5% of these jobs. The second benchmark includes two small changes whose gain was not resolved:
hashed targets were ranked once, and a degree of 1 took no byte (added in ae8f52c9, and removed since). It also lacks four optimisations, which were removed without being timed alone: unrolled weighted sums (a tenth of their loop,
by [an earlier measurement](edge-layout.md)), unchecked conversions of a batch of values, bitmaps of ids, and the bitmap of sources. Summing the edges to popular targets apart stays: without it the job with hubs took 5.88 s.

## What the check of memory missed

| What | Was | Now |
|---|---|---|
| The index that finds a vertex by its id | 12 to 16 bytes a vertex, not counted | A directory of 4 bytes over the packed ids, counted if kernels follow edges |
| A vertex's id and degree | Taken to be 4 bytes; hashed ids take 8 or 9 | Their real size |
| Blocks of edges cached from the disk | Up to 4 MiB for each partition | A thirty-second of the heap for the worker |
| The index of `Neighbours` | 4 bytes an edge on the heap, and more while it was built | Segments in a local file |
| A job's derived values and arrays | Not counted | `Graph.Reservation`, which the bundled jobs declare |
| Parquet's row groups | 16 MiB for each thread | A sixteenth of the heap at most, but 1 MiB a thread at least |
| The state for vectors | Left room, but never checked | Checked |

Dropping edges from the heap when it fills would need no declarations. But a job's array can be allocated faster than blocks are written, and the job would still not be refused in time.

`bench/graph/memory-sweep` grows each job's input until it is refused, and then writes the largest as Parquet and runs it with two deaths. The first sweeps, of seven jobs at 256m and then of three on one worker
of four threads at 320m, found no death after the rounds had begun, but five during the load. The pages took a third even of a tiny heap, and every thread numbered a partition of hashed ids at once.
With those limited, seven sweeps at 320m (`web` with hashed ids and hubs, and `rmat`) had no failure, identical text output, and executors of at most 308 MiB.
At 256m executors reached 275 MiB, since the heap is never less than half of the budget.

An independent check then found one: `harmonic` with its default of ten tables, which the sweep had run with four. Each table has its own checkpoint copy and its own waiting totals,
and the heap's reserve covers the excess of only one. Every further table now counts 32 bytes a vertex. Runs just under the new limit finished at 256m, 320m and 1g.

Left as it is: numbering one partition of hashed ids takes about 80 bytes a vertex, so a job with very few partitions can still run out of heap while it loads. `wordcount`'s table has keys of its own, and is not checked.

## A death during the first scan

This was replaced by [a load of tasks](load-as-tasks.md).

Workers report which splits they have parsed, and the driver has only the others read (`ScanProgress`). The split size is that of the interrupted attempt. A worker whose
splits overlap another's, because it missed an epoch, drops them all. Once the shuffle has begun, blocks are freed as they are sent, so a later fault still repeats the whole load. Text ids do not resume.

*What failed.* The first version passed its unit test and did nothing on a cluster, because an executor dropped all its inputs whenever a first load began again. Killing a real worker showed that.
