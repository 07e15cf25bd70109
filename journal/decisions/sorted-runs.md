# Hashed tables spill to sorted runs

Date: 2027-01-10. Status: standing.

**The problem.** Every entry of a hashed table took 33 bytes of heap or more, and a round's writes as much again. `bench/spill/Sums.java` with 60M keys on four workers ran with `--memory 2500m`, and died
in seconds with 600m. A frontier with `--memory 700m` died at 12.7M URLs, and `resume` died again. A crawl of 3B pages knows about 20B URLs.

**What was built.** A log-structured merge tree for each partition, of which the old log is the part in memory. Below one limit for all of a worker's tables nothing changes, not even a checkpoint's bytes.
`LogPartition` opens with the states.

## The choices

Only the chosen options were built, apart from the first row's two prototypes. The other catches are reasoned, not measured.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| The store | Our own runs: 675,000 new keys a second in a prototype | RocksDB: 229,000. It has a manifest of its own, runs no Java merge, and hides from the simulator |
| What a record holds | The whole value, so a commit reads the old one | Merge operands would spare that read. But `size`, `forEachChanged` and an exact sum's bound would be unknown until a merge, and floats would be added in another order than in memory |
| Order | The keys' bytes | By hash, the index is smaller and sorting quicker. The frontier will need ranges |
| Where runs lie | Temporary files, which checkpoints save as segments, as they do mailboxes | Reading the checkpoint's own files for good would save a fourth copy on disk. But a round may spill before any checkpoint, a job may have none, the owner may hold only a stripe, and repair renames files |
| Merging | Size-tiered, a piece of up to 8 MiB at a time, at commits | A task in the background would need no pacing of its own, but the next checkpoint would have to save a whole merged run while clients wait |
| When to spill | Counted bytes | The collector's own figures would cover other users of the heap too. They include garbage, so a table that fits would spill on some runs |
| A round too large for memory | Its writes are sorted on disk, and committed as one run. That run is also its list of changed keys | |

A chain could only lose segments at its ends. Now a rewrite that writes nothing removes one anywhere. The manifest's format is unchanged: new kinds of segment are told by their first byte.
A number table's chain lasts from epoch to epoch once it has spilled.

**Deleted:** the limit of 160 segments, for which the log copied its whole table again and again. **Kept:** writing a run of small log segments again as one. A table that fits has no runs, and
still must not have a segment for each of 100,000 checkpoints. `ChainTest` holds its limits without the deleted part.

## Recovery

A restore reads a run's indexes, and replays the recent writes. Reads then go to the checkpoint's holders, block by block, while one task copies the pieces. The leader keeps that checkpoint's files until a later one reports that nobody reads them.
If no holder has a good block, the epoch ends and the next restore reads every byte, so that the old code alone decides what is lost. The check of every key's partition would have read the whole table at each restart.
The chain now records a hash of the code that placed its keys, and is checked only if that differs.

The gain in time was not measured by itself. A frontier still visits all its URLs when it starts, so its restart is not yet shorter.

## Figures

`bench/spill/run` on a quiet machine of 32 cores, before and after the first of these commits, in turn. The page cache helps.

| Table, keys and `--memory` | Before | After |
|---|--:|--:|
| Numbers, 60M, 5g | 16.3, 7.1, 7.5 s | 7.7, 7.2, 6.9 s |
| URLs, 16M, 5g | 6.7, 6.8, 5.9 s | 6.8, 6.7, 6.7 s |
| Numbers, 60M, 600m | Fails | 15.5, 15.3, 14.7 s |

The 16.3 s was that machine's first run. The rest are single runs on three cores of a very busy machine, with four workers and the page cache's help.

| 60M sums, `--memory` | Before | Now |
|---|--:|--:|
| 2500m | 26.4 s | 25.9 s with a limit that it stayed under; 34.2 s with the final limit, which it passes in its second round |
| 1200m | Not run | 39.5 s |
| 600m | Fails | 38.2 s |
| 400m | Not run | 40.3 s |

| A frontier with `--memory 700m`, filled to | New URLs a second | Written for each, in all |
|---|--:|--:|
| 4M | 47,000 | 741 B |
| 8M | 60,000 | 1,642 B |
| 12M | 60,000 | 1,839 B |
| 16M | 56,000 | 1,818 B |

At 16M URLs its tables took 577 MB of heap, and everything else 589 MB. A worker was then killed and its disk erased. Clients waited up to 7.8 s, and none of the URLs that were read back was lost.
Before, the bytes for a URL grew from 680 at 4M to 2,350 at 32M. They are now level so far, but not near the 1,000 that were wanted: a URL is saved three times in the log, and written four times in each run that it joins.

A filter takes 1.25 bytes a key, and the index at most half a byte while entries are small. `SpillTest` holds 600,000 URLs to 2 bytes each beyond the limit.

## What went wrong

- **Counting bytes was not enough.** The first limit, three fifths of the heap, ran out of memory even with 1200m. G1 gives an array of half a region or more whole regions, so the pending maps' arrays of a power of two took twice their size.
  The count now includes that. The log's slabs were 256 KiB and a header, so that only three fitted in a region; they are now 64 bytes shorter.
- **Counting every 256 KiB of writes was too seldom.** With even keys, all shards of all partitions double within a few thousand keys. It is now every 16 KiB.
- **A checkpoint in flight keeps a flushed log in memory.** That is counted until it has been written.
- **A full disk during a restore made a batch job give up a sound checkpoint** (seed 781000000027 at the time). `Fate` took any failure of a temporary file during a restore for an unreadable checkpoint. Mailboxes had the same bug.
- **A file for each run passed 20,000 descriptors** with over 100 partitions a worker, and the job failed in a loop. Small runs now share files. With 128 partitions a worker and five tables, the ledger had at most 174 open.
- **Disks held nine times the entries.** One small table that had not spilled had a live segment in each checkpoint file, and such files were never freed. Small chains are now written again to free them.
- **A spill during a restore lost the list of changed keys.** The comparison with a partition in memory (`SpillTest`) found it before the simulator had run.

## What stands in the way

- The limit knows only hashed tables. A job that also fills its heap with a graph or with derived values can still run out of memory.
- A table that takes between the limit and the whole heap used to run in memory, and now spills.
- A key is written once more for each sixfold growth of its partition, so the bytes for a key grow with the logarithm of the size.
- A manifest lists every piece and is written whole, so 70 GB on each of 16 workers would be 140,000 segments in each checkpoint. That has not been tried.
- A serving partition's first spill saves all its entries in one checkpoint, and a recovery just after a flush restores the partition in place of undoing rounds.
- A `fetch` reads its blocks one after another; only `prefetch` overlaps them. [The frontier's entry](frontier-on-disk.md) has that, and later changes for serving jobs.
- A bad copy that is met in a read in place is passed over, and left to the holders' own checks.
