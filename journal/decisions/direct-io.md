# Direct reads and writes beyond the page cache

Date: 2027-01-05. Status: standing.

**The problem.** [The layout in files](layout-in-files.md) left all caching to the operating system. On a machine of 4 GiB the heap takes 2.8, and the page cache gets 0.4 to 0.9.
A worker with 1.4 GB of edges on disk read all 1.4 GB from the disk in every round, since a cyclic scan defeats a cache that drops the least recently used page.
It spent 45 to 50% of its core in the kernel, and was the last worker of those rounds.

| For 1 GB on such a VM, with `dd` | Seconds | Of which in the kernel |
|---|--:|--:|
| Writing through the cache, and syncing | 3.6 | 2.2 |
| Writing directly, 512 KiB at a time | 0.44 | 0.13 |
| Reading into the cache | 1.4 | 0.84 |
| Reading from the cache | 0.06 | 0.05 |
| Reading directly: 64 KiB, 256 KiB and 1 MiB at a time | 1.0, 0.40, 0.30 | 0.33, 0.11, 0.06 |

Most of the cache's cost is in finding and touching fresh pages. The host probably cached these reads, and a real disk may be ten times slower.

## The options

| Option | Why not, or at what cost |
|---|---|
| Scan backwards in every second round | A round reads in two phases, so by estimate it would hit only 40% of the time. It does nothing for writes |
| Always direct | A machine with memory to spare and a slow disk would read everything in every round |
| Read from the cache what happens to be there (`RWF_NOWAIT`), and the rest directly | It needs native calls, and the cache would never fill with edges after the load |
| **A fixed number of blocks in the cache, and the rest directly** | 130 lines in `UnlinkedFiles`, and none elsewhere. It must guess the cache's size |

The number is half of the machine's memory less the heap and 768 MiB. A block is admitted when it is written or read while there is room, so the edges take over the
room that the load's rows leave. Short direct reads that continue each other fetch more and more ahead, up to the end of their 512 KiB.
Fetching all of that at the second read was tried first, and on `crawl` read 2.3 times the bytes that a round needs.

*Wrong guess: that half of the memory beside the heap is free for the cache.* With a full heap and a DataNode, 440 MB were left of the 560 that were counted on, so even the cached part was read again.
