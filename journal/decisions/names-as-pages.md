# Names as Parquet pages, near their writer

Date: 2027-01-10. Status: standing.

## The problem

At the target, 8e82dd9b took 132 s to write 12B URLs with their ranks, and 50 s for the first 94%. Each worker received 2.4 GB of names, and so also sent as much.
It decompressed each name, turned its key back into a URL, front-coded that and compressed it again.

The floor is the link. A worker's files are 2.2 GB, or 22 s at 100 MB/s. With the names it sent 4.6 GB, which explains the 50 s. So bytes come first, and processor time second.

## Pages

The merge now writes names, not keys, as `DELTA_BYTE_ARRAY` in one frame of zstd, with each page's least and greatest name. `VertexIds.write` hands lines a page and an index.
A Parquet column that is given all indexes of a page in order copies it. If the order breaks, it spells those that it has had, from the same page. Nothing is declared, and any job gains that writes its vertices in order.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| One stored form, or two? | One. A lookup unpacks the lengths, and finds a name's prefix by walking back over them | Keys for lookups and pages for output: twice the bytes and two readers |
| How is a key found? | The next name is tried first, then a binary search that makes a key of each name tried | Restarts every 16 names, as before. They cost a page a tenth of its size, by estimate |
| How large is a page? | 144 KiB if the job writes Parquet, follows no edges and keeps no graph; otherwise 16 | One size. See below |
| Does a stored graph change? | No. Saved names keep their form, and a kept graph's buckets are read only by the build that wrote them | |

Bytes a name without its lengths, and ns to compress it, for 200,000 names of `sites`:

| Page | Level 1 | Level 2 | Level 3 |
|---|---|---|---|
| 16 KiB | 17.3, 144 | 17.0, 163 | 17.0, 242 |
| 64 KiB | 16.4, 143 | 15.6, 172 | 15.4, 225 |
| Just over 128 KiB | 15.5, 152 | 15.0, 213 | 15.1, 274 |

Small pages would make the output 8% larger, and large ones make a single lookup nine times as dear. Jobs that spell arbitrary ids all follow edges.
The price is paid by a job that writes Parquet and looks up few, scattered names in a large graph, such as a short list of seeds: each costs about 0.2 ms of its holder's time, by calculation.

*A wrong guess:* that pages of 128 KiB would compress as the output's did. The names took 164.5 MB for 157.5, since zstd picks other parameters up to that size. With 144 KiB the files are within 0.1% of what they were.

## Where the names are

Ranges went to the workers in order, as buckets do. But buckets are weighed by keys and stolen, and ranges by edges and speed, so the two drift apart. On 24 even workers one run fetched 0.26 GB in its output, and the next two 2.0 GB, which is nearly all.

**Ranges now follow the buckets' holders,** through the planner that keeps sorted rows in place. For 128 workers whose numbers of buckets differ at random, in `RangePartitionerTest`:

| Holders differ by up to | Names elsewhere, before | Now | Largest partition | Largest share |
|--:|--:|--:|--:|--:|
| 10% | 17% | 17% | 1.03 | 1.00 |
| 35% | 56% | 9% | 1.09 | 1.03 |
| 70% | 75% | 17% | 1.18 | 1.01 |

**The rest comes during the rounds** (`NearNames`). That matters most after a move, which leaves all of a slow worker's names behind on it. A worker asks only while it waits for a round to end, with one request of 384 KiB in flight,
and the holder answers only while it waits too. So the worker that a round waits for neither asks nor answers. On four workers the output then fetched 0.57 MB for 11.7. In the simulator, after three of ten workers were lost, it fetched 15 kB for 722.

| Not chosen | Why |
|---|---|
| Write each part where its names are, and send the values | 3 to 5 bytes a vertex for every part. And the holder would have to begin before anyone knows that the kernel can be lent |
| Fetch all names in the rounds, and leave the ranges alone | Rounds on real machines are near their links' limit, so 1.6 GB a worker would only move from one phase to another |
| Move buckets with their partitions | It would double the time until a slow worker is relieved |
| Write the names to the store during the rounds, and append the ranks | Nobody knows yet what the kernel will write, and every epoch would lose its open files |

## Measured

`bench/churn/width` with 365M links, 84.6M URLs, 384 partitions and 10 rounds, on 24 workers of a quiet 32-core machine, in turn. All outputs had one hash.
The new build has pages, ranges that follow names and [lending](lending-output.md), and that day's first changes to the load. It does not fetch names in the rounds.

| | efe77a3a | Now |
|---|---|---|
| Output, seconds | 4.7, 5.4, 5.6 | 2.8, 2.5, 2.5 |
| Sent in it, GB | 0.26, 1.96, 2.08 | 0.30, 0.28, 0.17 |
| The merge's threads, seconds | 86, 82, 79 | 84, 80, 77 |
| The merge wrote, bytes a link | 6.14 | 5.36 |

Pages by themselves gain at least 1.7 times, by the first pair, in which both builds had their names at hand. What is left at this size is mostly compiling and the kernel's finding fresh pages.

On 128 real workers of one core, with 3.3B URLs and 36 DataNodes, in single runs:

| Build | Sent between workers | The pass | A worker was idle |
|---|--:|--:|--:|
| efe77a3a | | About 60 s | |
| Pages and lending | 57.7 GB | 36.4 s | 23% |
| With names near their owners, after several deaths, and with `--store` | 10.3 GB | 40.1 s | 41% |

Names near their owners took the bytes away, but gained no time here: the workers then waited for the DataNodes. With as many of those as workers, the links are expected to be the limit. That has not been measured.

Other uses of the dictionary, with pages alone: 2.7M URLs on four cores of a very busy machine, in turn. These are seconds, and runs of one build differ by half.

| | efe77a3a | Pages |
|---|---|---|
| Writing ranks as text | 1.46, 1.14, 1.04 | 1.08, 0.87, 0.77 |
| All passes of `--start`, which looks every name up | 4.2, 4.4, 3.9 | 4.9, 4.5, 3.7 |
| Writing walks, whose ids are scattered | 2.53, 1.99, 1.50 | 2.48, 2.34, 2.48 |

Walks may be a quarter slower. A lookup now unpacks all of a block's lengths, which shows where blocks are not compressed, as on one machine. Unpacking them only up to the wanted name would halve that.

## The last checkpoint, and the commit

**The checkpoint of round 30 must be about 39 GB, if it is to be taken.** Earlier rounds leave out the pages without links, which are 72% of all. The last has every page's sum, in 3.3 bytes.
That is less than zstd makes of the ranks: for `sites`, 4.6 bytes against 6.4. Only 16% of its ranks repeat within a partition, so a dictionary of values could save no more than that.

| Option, all by calculation | Saves at the target | Costs |
|---|---|---|
| No checkpoint of the last round | 0.45 GB a worker, or 4.5 s | Five rounds for a fault during the output, which the target's faults bring in about four runs of ten. And receipts, which are named by that checkpoint |
| Save round 29 in its place, and name receipts by a hash of the values | 3 s | The last round again, which is three times as dear as the others. A second way to name receipts |
| Keep it (chosen) | | |

Neither would gain 1% of the job, and `--checkpoint-every 5` asks for that round.

**The commit is not worth changing.** With 2,048 parts on a local HDFS and an overloaded machine, 1.3 s passed from the end of the pass to the end of the job. The renames already run side by side.
