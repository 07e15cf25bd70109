# One way to read input, and files for what does not fit

Date: 2027-01-05. Status: standing.

**The problem.** Graphs, records, vectors and values each listed, placed and verified their splits in their own way, and all held their input on
the heap. K-means ignored where its files lay. A broadcast file was read by every worker in eight splits for each partition. There were three
kinds of temporary file, and only one had checksums. `--memory` was the size of the heap, so the process was larger.

All times below are from a 32-core machine that other work kept overloaded, so they show only large differences.

## The scan

`Scan` keeps the graph loader's placement and work stealing, which had been [measured](../replaced/loading-on-uneven-machines.md), and drops the sampling.
A worker now reads from the middle of its splits outwards, and a thief takes from the end nearest to its own splits, so that what each reads stays
adjacent. That order has been tested, but not timed.

Records, vectors and values do not steal. Their kernels pay for an uneven share in every round, and a worker's speed during a short load predicts little.

A partition of vectors must be a run of consecutive numbers, because the API says so. So the runs stay as they were, and a bipartite matching gives each
to a partition whose owner stores most of it. A run that spans several blocks with different replicas is still read partly over the network.

The recorded layouts of records and vectors changed. Raising the stored format would have made serving jobs' checkpoints unreadable, so the old layouts
are converted instead. A k-means and a word count that the previous release had loaded both finished after an upgrade.

## Local files

| Choice | Reason |
|---|---|
| Positional reads, not `mmap` | A thread that faults on a slow disk holds up every safepoint, and with it the event loop. `mmap` was not built or timed |
| An asynchronous channel on the calling thread | A `FileChannel` closes when a thread that uses it is interrupted, which happens at the end of every epoch |
| Unlinked once open | Nothing is left to clean up, however the process ends |
| The first blocks stay on the heap | A job that fits copies nothing. A fixed resident part is also what a cyclic scan needs |
| One failure drops all of a worker's inputs | That is the path of a new executor, which every loader has already |

K-means on 1M vectors of 128 dimensions, with k = 256 and four threads, took a median of 6.7 s before, 6.0 s now, and 8.8 s with `--memory 400m`, where
about 80% of the vectors are in files. All three wrote identical output. A visitor may keep the array that it is given, so each block from a file needs a new one.
The page cache was never short in these runs, so reading past it was not built.

*What failed.* A test expected 900M vectors to be refused for lack of memory. It now wrote them until the machine's disk was full. Vectors are
therefore checked against the free space first, and every file stops while 256 MiB are still free.

The simulator found that a damaged block read inside a kernel was blamed on the job, as a kernel's own I/O errors are. Any failure that follows that
of a local file now counts as the disk's.

## Memory

Resident memory outside the heap, at its peak, for PageRank with Parquet output on one worker:

| Threads | Heap, MiB | Outside it, MiB |
|--:|--:|--:|
| 1 | 256 | 97 |
| 4 | 1,500 | 145 |
| 16 | 1,500 | 225 |

A budget now leaves 160 MiB, 8 MiB a thread and a sixteenth for that. The margin is for Hadoop's classes and for connections to many peers, which these runs lacked.

*Wrong guess: that tables which take 82% of the heap leave enough for the output.* PageRank on 500M links with `--memory 1500m` ran all its rounds, and ran out of heap
while writing Parquet. Each of four threads held a row group of 32 MiB, in pages of 1 MiB, which is large enough for the collector to give each whole regions.
Row groups are now 16 MiB and pages 256 KiB, and the run finishes. The pool of message buffers, up to 144 MiB, is now held softly as well.
With text output it is bit-identical to a run with ample memory, and so is one of 200M shuffled links with hashed ids.
The first is within 5% of the check's limit, and the check does not count what each thread needs for its output.
