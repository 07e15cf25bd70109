# The frontier keeps its hosts and dates in its tables

Date: 2027-01-10. Status: standing. It revises [the layout](frontier-layout.md), and builds on [sorted runs](sorted-runs.md).

**The problem.** URLs could spill, but each host still took 630 bytes of heap and each dated URL 8, and a recovery read all of both. For 100M hosts and 3B fetched pages that is 87 GB.
A round read its keys one after another, about 1,800 bytes were written for a new URL, and a frontier that filled its memory or disk failed.

## The choices

Only the chosen options were built. The others are reasoned, not measured.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Order on disk | B+ trees whose nodes are rows of a table. A range read is a few reads by key, which the filters answer | Range reads in the engine, which the plan was. Recent writes are a hash map, so they would need a second index, built at each recovery. A range reads every run, and a queue's head is a heap of tombstones |
| Finding a host | Its row lies under a hash of its name, so a link costs one read. A second table leads from its number there | Name to number to row costs two reads for each link, and links outnumber leases 13 to 60 times |
| A discovery's writes | The URL, and a row of about 30 bytes with the queue's newest slots | The whole queue, 80 bytes, as before. With Zipf hosts over half of a round's URLs are the only one of their host. A log of additions would save 2.5 times, with a replay to get right |
| Turns | Three trees for a crawl, ordered by when a queue can next give. One is by the start of the default delay, so a new default moves nothing | Moving queues from resting to ready, as before. After an idle hour one call would move millions |
| Politeness delays | A clock of the partition's own, saved with each change | Starting every delay again needs every host. With a delay of a day, each recovery would also stop the crawl for a day |
| `ListQueues` | A counted tree by the date from which a queue is active, so totals and pages take a few reads | |
| Ranks of `--order-by` | A tree for each queue | A heap in memory would be lost whenever its queue left memory, and a large queue would never get into order |
| Reading together | The caller reads, and calls in up to 16 threads once a read has taken 80 µs. The records stay until the commit, which would read them again | Always using threads costs a hand-over for each read that the page cache answers |
| Export | A backup, restored under a batch program with an empty history | A pass of the frontier itself would stop all crawlers for as long as it takes. A listing through one gateway would take half a day for 20B URLs |
| Full | Each round's report names the worst worker, and the next round's command carries that to every partition | A partition's own disk says nothing of those that hold its copies |

The tables of URLs, pages, dates and leases are as they were, so an upgrade reads no URL. It takes one pass, in memory that the former release needed anyway.

## Bytes written

Counted by table in the checkpoint's encoder, for URLs 8M to 16M of 75 characters, with `--memory 700m`. A saved byte goes to four disks, and a run is also written once beside them.

| Bytes for a new URL | With the new layout, and maps that use the whole limit | And with slack for spilled chains |
|---|--:|--:|
| Its row, in the log | 54 | 55 |
| The queues' tails | 35 | 36 |
| Runs | 70 | 75 |
| Segments moved to free their files | 87 | 0 |
| Small segments joined | 24 | 24 |
| Sorting on disk, in one copy | 62 | 43 |
| **All that the workers wrote** | **1,357** | **1,013** |

Before, a serving job's recent writes had a quarter of the limit, in equal shares, so runs were about 1.5 MB. Now the largest map goes first, at up to 16 MiB, and the tails stay in memory. That change and the layout were not measured apart.
The log's segments were moved just before their partition dropped them. The slack costs up to 128 MiB of disk for each spilled partition of a table: at 32M URLs the checkpoint files grew from 11.0 to 15.4 GB.
Sorting a map in memory then removed the last row.

**It does not hold at any size.** Each sixfold growth of a partition beyond about 100 MB writes a row once more, to five places: 310 bytes for such a URL. Only reading the checkpoint's own files in place of a fifth copy, or compressing blocks, would lower that.

## Figures

`bench/frontier/run PACKAGE WORK large 32000000 --memory 700m`, whose runs bypass the page cache. These are single runs. Both ran at once on one machine and one disk, beside the `Sums` below.

| Each 8M URLs | On 5 cores | On 18 cores |
|---|--:|--:|
| Thousands a second | 105, 107, 83, 88 | 207, 163, 134, 111 |
| Thousands for a second of the servers' cores | 24, 28, 24, 24 | 24, 26, 24, 21 |
| Bytes written for each | 641, 822, 829, 1,344 | 596, 790, 834, 1,223 |
| `GetURLs` at 1,187 pages a second, median and 99th percentile | Cut off by the time limit | 141, 334 ms |
| Longest wait in a restart of everything | Cut off | 10.7 s |

So the goals of 250 ms and 8 s are missed, and 1,000 bytes holds only on average. The fall in rate on 18 cores was not traced. On four busy cores with the page cache, an earlier commit had 408 ms and 25 s.

URLFrontier 2.6 on RocksDB, built from its source with its own `config.ini`, ran on those four cores with the same client, and both had the page cache. It stored 14,500 URLs for a core-second with one writing thread, and 13,000 with three, up to 4M URLs.
Tessera, between those two runs, stored 22,400 up to 4M, which includes compiling in all its JVMs, and 29,600 from there to 12M. At a calmer time it stored 34,000 to 37,000 from 8M to 32M.

`Sums` with 60M keys took 27.7, 28.1 and 26.9 s with 600m, and 11.0, 17.9 and 11.3 s with 5g. Before these changes it took 29.3, 26.7 and 24.9 s, and 28.0, 16.4 and 10.4 s. That is too noisy to show a change of 3%.
An export of 12M URLs took 47 s on the four cores, beside a crawl that it slowed by half.

## What went wrong

- **Delays after a recovery.** The first clock simply went on from its saved time. A delay whose start still lay ahead, by its grace, then outlasted the term that `FrontierServiceTest` demands. Now the clock jumps to the latest start, and counts what it has skipped.
- **A takeover read one block at a time** from other workers. With 5.5M URLs on five workers, the first round after a kill took 7 s. Those reads now overlap too; the gain was not measured.
- **A loaded export made the first lease read the whole queue,** looking for its one new URL. That had been quick in memory. It was found by reading.
- **Keys crowded the hash maps.** A partition's queue numbers share their low bits, which showed as `TreeNode` in a profile.
- **Executors were ended for 1 to 3 MB too much,** and with `--memory 400m` the case of a full frontier failed so. They take 150 MB beside the heap, and the compiler adds up to 49 MB for a moment, where 193 were allowed. A serving job now keeps 48 MiB more of its budget for that. The table above is from before.
- **An opened piece was checked only against itself.** The manifest's checksum can be worked out from those of the blocks, so it is now compared with no further read.

## A death during a bulk load

**At a crawl's pace the stall is still short.** `TESSERA_HEAP=4g bench/frontier/run PACKAGE WORK stall`, with 32M URLs on four workers, gave 1.85 s and `lost_seconds=1.72`. The disks held 10.7 GB, where they had 8.0.
That is one run of c3728c66, on eight cores of a very busy machine.

**At full speed it is not.** One run filled a frontier on 16 VMs of 2 cores, and killed a worker with its disk at about 55M URLs. Puts stalled for 39.8 s, and `lost_seconds` said 22.5.

| Millions of URLs | 20 | 40 | 60 | 80 | 100 | 120 | 140 |
|---|--:|--:|--:|--:|--:|--:|--:|
| Thousands a second, over the last 20M | 192 | 148 | 93 | 106 | 108 | 96 | 82 |
| Longest stall, s | 0.9 | 1.6 | 39.8 | 1.5 | 1.5 | 1.4 | 12.5 |

**The 40 s was a repair.** Rounds ran again after 2.5 s. The leader's log then has 152 files repaired in 37.5 s, where the backlog without [a fourth copy](fourth-copy.md) should have had 16 for each set of holders.
`FileCopier` fetches one segment for each round trip, and one file at a time, and all files of a set of holders go to the same worker. A file has about 44 live segments, of 19 KB on average. So the same loop makes fourth copies lag and makes the repair slow.
Those sizes are from nine workers on one machine, where a segment took 1.5 to 2 ms and each fourth holder was busy for 35 to 48 s of a minute. They still kept up, and the stall was 3.2 to 3.8 s. The 40 s was not reproduced, and the VMs' time for a segment was not logged.

No fourth copy is made within 10 s of a change of workers. On the nine workers that left 320 files and 450 MB without one, so a second death soon after would cost more.

**`lost_seconds` was cut off.** The event is sent 20 s after the recovery at the latest (`Downtime.LONGEST_REPORT_DELAY`), and 2.5 + 20 is 22.5.

**The 12.5 s was a move.** One VM's threads got 34% of the time that they asked for, and leaving it out took 11.3 s. It rejoined, and three more moves took 4.7 to 5.6 s each, nearly all in that worker's restore.

**The rate most likely falls with the manifest's size.** It had begun to fall before the death. A manifest is written whole, in chunks of 128 KiB that each wait for ZooKeeper's quorum. That happens for each checkpoint, and up to three more times a second to record fourth copies.
By the names of its snapshots, ZooKeeper took 57 to 80 transactions a second throughout, nearly all of them full chunks. A round took 16 of them on average before the death and 26 after, and carried 33,000 to 38,000 URLs.
The leader's event loop used 61% of a core. In three of six stacks it was sorting every segment for `SpareCopies`, and in one it was encoding the manifest. The writes' own time was not measured, so this is an inference.

**A patch, which [has since been applied](manifest-of-a-growing-frontier.md),** has these changes, and a mode `bulk` for the benchmark. It changes no rule about how many copies an acknowledgement needs.

| Change | Without | With |
|---|--:|--:|
| Neighbouring segments are read together: a fourth holder's seconds for 23,000 segments, one run each | 35 to 48 | 10 to 11 |
| Fourth copies are recorded with the next checkpoint: ZooKeeper's transactions for 12M URLs, to within a log file | 2,106, 2,158 | 1,229, 946 |
| `SpareCopies` sorts only the segments of files that lack a copy | | Not measured |
| `lost_seconds` waits while a repair advances | Cut off | Within 2 s, in the simulator |
| All four: longest stall, s | 3.8, 3.4 | 3.6, 3.2 |
| All four: thousands of URLs a second, from 6M to 9M | 183, 171 | 177, 197 |

Those are runs of `WORKERS=9 THREADS=2 TESSERA_HEAP=600m bench/frontier/run PACKAGE WORK bulk 12000000 --memory 700m`, in turn, on six or eight busy cores. The second row had all four changes too.
On one machine the stall and the rate did not change beyond the noise, so only a run on VMs can show whether the patch cures either. It passed the simulator's tests of copies, drains and serving jobs, and 240 seeds.
The full tests, `PlantedBugsTest` and the fault scenarios have not run with it. The rate will still fall until a checkpoint writes only its changes to the manifest.

## What stands in the way

- A restart is mostly the start of its JVMs, and then the replay of the recent writes, which are now larger.
- Every call passes through the leader, at about 3 µs a URL.
- Crawls, and live leases with their queues, stay in memory and do not count towards being full.
- A manifest lists every piece, and is written for each checkpoint.
