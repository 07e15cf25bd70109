# Records that a job parses itself

Date: 2027-01-05. Status: partly replaced by [one-input-mechanism](one-input-mechanism.md): how splits are placed and records are cached.

A job could read only edges and `.fvecs` vectors, so a word count could not be written. The readers for text, CSV and Parquet
[existed](input-formats.md), and so did the [interface for input tables](input-tables.md). These are the choices made in joining them.
Options without numbers were rejected by reasoning, not built.

## Where a record lives

Edges are shuffled to the owners of their vertices. Records have no key, so a partition is simply a set of splits, chosen once so that
they are local, and recorded. The set must not change after that: a kernel may have put something about its own records into a checkpoint.
The metadata store holds one number for each split and a hash of the listing, not the splits, which would be megabytes for a large input.

## Scanning inside a kernel

The engine treats an I/O error from a kernel as the job's own bug. A scan's errors are the store's, and a kernel that caught one would go on
with half its input. So the kernel's run remembers the failure, as it does for output, and the round ends with it regardless.

`--max-bad-records` limits the whole input, which no single kernel sees.

| Option | Catch |
|---|---|
| An aggregate that the program checks | Every job must remember to |
| A hidden aggregate that the engine checks | The core would know about records; each scan would report them again; a kernel may scan only some partitions |
| **A counting pass during loading, only if the option is given** | The input is read once more |

## Caching

Holding the parser's objects would make each visit free, but their size cannot be known for `plan` or `status`, a kernel could change
them and so behave differently after a recovery, and the collector would trace them all. They are held encoded, in 64 KiB blocks.

## The speed of wordcount

These runs were on a shared machine with three times as many busy threads as cores, so they are rough. The text has 100M words, 4.5M of them
distinct, with Zipf frequencies. All answers were identical.

The first version sent one update a word, through a reused `ByteSlice`, so it allocated nothing. The second counts frequent words in a cache of
32K slots first. On 2 workers of 2 threads, in turn, the round took 6.4, 6.5 and 6.5 s without the cache, and 4.7, 5.2 and 5.2 s with it.
The guess had been twice as fast. What remains is probably the rare words, which still send 500 MB; that was not profiled.

Whole runs on 16 cores, from `bench/wordcount/run SCRATCH 100000000 1 tessera loop spark`, three times:

| | Seconds | Median, against Tessera's |
|---|--:|--:|
| Tessera, 4 x 4, with starting its cluster | 8.4, 9.8, 10.3 | |
| A plain loop on one thread | 14.2, 17.4, 16.4 | 1.7 |
| Spark SQL, with starting it | 29.1, 30.5, 34.7 | 3.1 |

The target was four times the loop, on an input that takes the loop 30 s or more. **That has not been shown.** Tessera's round was only 3.3 to
4.3 s of its time here, and start-up weighs on Spark too, so both ratios need a larger input on a quiet machine. [A later run](graph-jobs.md#measurements) had both.

## Vectors from Parquet

k-means gives each partition an equal run of vectors. Assigning whole row groups, as records do, would put a file from pandas, which has
one row group for up to a million rows, on one thread for every round. So the driver counts rows from the footers, and a partition decodes and
skips the rows before its own in its first row group. That wastes some time once, during loading. The dimension comes from the footer too, as
values divided by rows, because reading one row would load a whole row group into the driver's small heap.

## Several outputs

| Option | Catch |
|---|---|
| A directory for each, anywhere | Several claims and several `_SUCCESS` files, with no atomic step that commits them all |
| Subdirectories of one output | Publishing would have to create directories. The store can refuse a stale publisher's move or removal, but not that, so a deposed leader could change a later job's output ([output-ownership](output-ownership.md)) |
| **A prefix on the file names, as Hadoop's `MultipleOutputs` has** | Readers need a glob |

With prefixes the commit protocol did not change at all. Nor did what is recorded: a part was known by its partition, and is now known by
its output's index times the number of partitions, plus its partition.
