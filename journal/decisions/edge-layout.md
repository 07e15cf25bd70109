# The edge layout

Date: 2027-01-05. Status: partly replaced by [layout-in-files](layout-in-files.md): the loops stand, but not the loading, the bins or the postponed edges.

**The problem.** Memory set the number of machines: 15 bytes an edge in rounds, so the main job's graph needed 179 machines of
4 GiB. The [earlier layout](../replaced/pagerank-bottlenecks.md) kept a 4-byte source for every edge, sorted by target, and 40 bytes for each
vertex. A round made five passes over the vertices, and sent even a worker's own totals through a table of keys.

## What was built

| Edges | Held as | Bytes an edge | In a round |
|---|---|--:|---|
| Within a partition: 85 to 90% of a crawl | Rows of 16-bit slots, for each block of up to 64K sources | 2.4 | Summed into the table as soon as the kernel has filled the block, which is still in the cache |
| To another partition | A 16-bit slot and a 16-bit target, by target block and source block | 4, and 8 in a bin | Propagation blocking; totals are sent without keys |
| The same, from one of a worker's 128K busiest sources | Rows of 16-bit slots, for each target block | 2.4 | Read directly. This is most of `rmat` |
| The same, to a target with 1/128 of them or more | Rows, for each source block | 2.3 | Summed where they start, so three hubs fill no bins |
| From a source with 256K edges or more | Its targets, at their owners | 4 | One value for each partition, as before |

A vertex takes 2 bytes for its degree, a bit for whether that is 0, and 0 to 1 bytes for a dense id, beside its tables. No array holds every source's value,
unless the bins would take more than 28 bytes a source. Then target blocks take turns at smaller bins, and values are kept
for the later passes.

**"Internal" means "in the same partition", and nothing finer.** We considered counting the edges between each pair of
blocks and summing only dense pairs directly. The simple rule needs no counts, lets a partition be lost and rebuilt alone,
and costs little where it is wrong: without locality only one edge in the number of partitions is internal.

**Sources have slots before vertices have indexes.** A partition learns of vertices without edges only when the other
workers' keys arrive. Slots count sources alone, so the edges are put in place before that, in one go, and afterwards only
each row's number is rewritten.

## The inner loop

On one core of a busy Intel Xeon, over the internal edges of a `web` graph (7 edges a row). The first two lines are from
`bench/jmh/run EdgeRounds`; the others are the best of 25 passes in one process, which reads lower.

| Rows as | ns an edge | Bytes an edge |
|---|--:|--:|
| Compressed sparse rows, in the order of their targets | 3.0 | |
| SELL-C-sigma: slices of four rows, four slots in a word (d0630cc; removed in 75490cb) | 1.16 | |
| The same | 0.94 | 2.34 |
| The same, with all values in 16 KB | 0.92 | |
| Pieces of up to 16 edges, grouped by length, in one loop | 0.96 | |
| Pieces of 1, 2, 3, 4 or 8 edges, with an unrolled loop for each length | 0.74 | 2.49 |
| The same, with all values in 16 KB | 0.66 | |

The last design was kept, with a loop for every length up to 8. *Wrong guess: that the loop waits for the cache.* Putting
all values in the first-level cache gained 2%, and reading the totals in order beforehand gained nothing (1.14 against 1.16).
It is bound by instructions: the compiler hoists range checks only out of a loop with a constant stride, and short inner
loops spend more on starting than on running.

*Wrong guess: that rows too far apart for 16 bits are rare.* A few far targets in the same partition put the first and last
rows of every block on the slow, general path, which took a ninth of the summing. Rows are now cut where they grow apart.

## The kernel

A quarter of a crawl's vertices have no edges, at random, so a kernel's test for them was mispredicted. `sendAlong` now visits
2,048 vertices at a time, those with edges first. Converting values to fixed point and checking the sum's bound took 4 ns a
vertex in one loop with branches. It is now four loops without any, and the old one runs only where a batch might overflow.

## Totals that arrive

With 40B edges on 100 one-core VMs, merging arrivals was 13% of an executor's round: each sender has a total for one vertex in
130, so every value missed the cache. Sparse totals are now kept packed until the round's last has come, and merged together, 64K
vertices at a time. In `bench/jmh/run ArrivingTotals`, which has that shape, a value takes 4.7 ns where it took 12.5. The price
is about 100 MB on such a worker, and that the merging no longer overlaps with waiting for the slowest sender.

## Loading

The steps are [as they were](../replaced/graph-loading.md): read and sample, cut ranges, shuffle, exchange keys. What changed:

- **Packing.** Each batch of 256 edges takes the shorter of two forms. Differences make a crawl 3.1 bytes an edge.
- **No sort of the whole.** A batch whose sources lie in one bucket is copied there as it is. A bucket is read twice, to count and
  to place. Only external edges are distributed again.
- **Memory is given back on the way.** Buckets are built in six steps, and between them the pool is compacted and its spare
  slabs dropped, so loading needs little more than the finished layout.
- **Passes, not spill files.** Packed edges over 60% of the heap are loaded for some partitions at a time, reading the input
  again for each. That is the path that a recovery takes anyway, so it needed no new mechanism, and it has no disk to fill
  or to be slow. It costs a parse for each pass, and totals combine only within a pass's partitions. Spilling was not built.
- **Machines are no longer [timed first](../replaced/uneven-machines.md).** One detector now deals with slow ones in every phase.

*Wrong guess: that short-lived arrays cost nothing.* Degrees and row ids, kept until the keys arrived, were a seventh of each
region that the collector had filled with rows, and it does not collect a region that is 85% live. They are now packed, dense
lists as bitmaps. With that, and no array allocated in a round, an executor with 400M edges and no limit on its heap went from
3.1 GB resident to 2.7.

## Results

`bench/graph/measure`, in turn with ce631d0 on a quiet AMD EPYC machine, three runs each, seed 7101. All ranks had the same bits.
This is the first version, d0630cc, with sliced rows.

| | Whole process, s: before | After | Median round, ms: before | After |
|---|---|---|---|---|
| 500M `web`, 4 x 4 | 13.0, 13.0, 17.6 | 10.9, 11.6, 12.4 | 188, 205, 216 | 156, 163, 167 |
| 500M `rmat`, 4 x 4 | 11.9, 13.1, 17.1 | 11.7, 12.6, 13.6 | 170, 190, 205 | 159, 176, 182 |
| 67M `web`, one core | 17.1, 18.0, 19.7 | 16.2, 17.3, 17.5 | 195, 196, 201 | 149, 161, 162 |

Then 1209a98, on another such machine with seed 7202. It also has [a job's own processes](../../docs/operations.md), and cheaper
output and checkpoints, so the differences are not the layout's alone. The one-core cases ran beside the others, on a core of their own.

| | Whole process, s: before | After | Median round, ms: before | After | Peak, GB: before | After |
|---|---|---|---|---|--:|--:|
| 500M `web`, 4 x 4 | 13.1, 14.0, 18.6 | 10.9, 12.1, 13.2 | 217, 223, 246 | 133, 151, 170 | 9.6 | 7.7 |
| 500M `rmat` with three hubs | 13.5, 13.5, 15.7 | 10.8, 11.7, 12.1 | 191, 199, 202 | 117, 124, 124 | 10.6 | 6.9 |
| 500M `web`, hashed ids, shuffled | 26.9, 33.0, 40.1 | 23.8, 26.4, 29.2 | 403, 463, 540 | 335, 375, 402 | 24.3 | 11.5 |
| 67M `web`, one core | 20.0, 21.2, 26.6 | 20.2, 24.1, 24.6 | 198, 246, 249 | 148, 160, 221 | 1.6 | 1.3 |
| 400M `web`, one core | | 74.9, 76.1, 76.2 | | 770, 809, 828 | | 2.7 for the worker and its executor |

**Memory met its target, and speed did not.** The targets were 1.7 times for the whole process and 2 for a round; `web` gained 1.2 and
1.5, and hashed ids 1.2 where 2 was wanted, with 23 bytes an edge where 20 was. On one core the whole process got no faster, and by
the medians slower: starting JVMs and compiling take about 8 of its 21 s, and a cold load takes 9 s where it took 8.

*Wrong guess: that the throw-away loop's 65 ms were within reach.* One thread takes 26 ns a vertex, which on 16 would be 63 ms. But 16
threads in four processes each take over twice that, as they did with the old layout. We did not find how that divides among the
network, waiting, memory bandwidth and shared cores.

## Compiling and parsing in a fresh worker

**This saved about 6% of a one-core job's processor time, so the target of 1.7 times is still missed.** All runs are of 67M `web`
edges in a fresh worker pinned to one core, up to eight side by side on a busy Intel Xeon. Elapsed times varied by more than the
gains, so the figures are processor time. All ranks had the same bits.

| Change | Optimising compiler (C2), s | Kept |
|---|--:|---|
| None | 2.1 to 2.4 | |
| No C2 for the code that generates method handles, for file channels, or for the loop over a buffer's batches | 1.7 (one run) | Yes |
| That, and other thresholds: 100 calls and 100,000 iterations, or 15,000 calls | 1.6, 1.6, 1.6 | Yes |
| That, and on-stack replacement after 2M iterations instead of 40,000 | 1.2 to 1.3 | No: see below |
| That, and waiting for each compilation | 1.2 (one run) | No |
| Alone: fewer loop optimisations | 1.9, 2.1 | No |
| Alone: no replay of the training run's compilations | 1.9 (one run) | No |
| Alone: less inlining and unrolling, and no escape analysis | 1.4 (one run) | No: it would apply to users' kernels too |

With what was kept, and the parser below, the worker and its executor took 15.0, 15.4 and 14.9 s, against 15.9, 16.4 and 15.9.
The first round took 0.60 to 0.77 s, against 0.89 to 1.04.

*Wrong guess: that later on-stack replacement is free.* Most loops over batches are compiled twice, first for on-stack replacement
and then as methods, and a high threshold spares the first. But two workers of four threads then loaded in 2.2, 2.7 and 2.6 s, against
1.6, 2.1 and 1.6 with the default. Threads stay longer in profiled code, where they probably contend for its counters.

**A repeated source is not parsed again.** The parser compares a line's first 16 bytes, masked, with the last source and its blank.
Parsing fell from 0.98 s to 0.60 (one profile each). On shuffled lines, where the comparison fails, it took 0.20 s before and 0.19
after, for 25M edges. Sources of 16 digits or more are always parsed.

Two changes gained too little to tell from a profile's noise, and were dropped: unpacking both of an edge's differences from one
word (0.44 s to 0.38), and a lighter selection of internal edges while counting (0.28 to 0.24).

What remains of a load has no single large part: building 2.0 s, reading 1.4, the quick compiler 0.8, and copying the finished
layout in the first collection 0.3. Not tried: a larger training job, keeping a bucket unpacked between its two passes (6 MB for
each thread), and faster zstd decoding.

## A second attempt at the round

**It did not reach the targets.** Processor time fell by about 5%, and no change in the median round could be shown. All of this ran on
16 cores of a 32-core Intel Xeon VM that other work kept at a load of 30 to 70. One build's median varied from 118 to 171 ms there, so
whole runs could not resolve a few percent, and shares of one profile or alternate rounds of one run were compared instead.

Where a round of 500M `web` edges went, on 4 x 4, before these changes:

| Phase | Wall time on the four workers, ms | Of which the average thread is busy |
|---|--:|--:|
| Kernels, internal edges and binning | 65 to 89 | 53 to 66 |
| Summing bins and sending totals | 13 to 17 | 13 to 16 |
| Waiting for the slowest worker's totals | 0 to 30 | |
| Commit, mostly clearing the old version | 4 to 5 | 3 to 4 |

Of the processor time, internal edges took 25%, visiting vertices 15%, and the JIT compiler 8% even after round 25. The 11% of edges
that are external took 20% for binning, summing, packing and merging, and the network, checkpoints included, another 13%. No
monitor or shared counter showed in it. The median is also not a typical round: five rounds of 30 overlap a checkpoint, the five after
them are slowed by it, and the first four are slowed by compiling.

| Tried | Result | Kept |
|---|---|---|
| Visit sources, then other vertices, from a bitmap; check the bound once a batch; look up the table outside the loop | Visiting vertices fell from 0.60 of the time of the internal edges to 0.39. One bit a vertex | Yes |
| Keep up to 16 blocks' values a thread, and sum their internal edges on idle threads and while totals travel (c2cbeff, removed a few commits later) | Threads were busy for 97% of the first phase, from 77%. But in alternate rounds of one run, `web` took 124 ms against 126, and `rmat` 132 against 132. 8 MB a thread | No |
| Read a group of rows' totals in order before summing | 1% of processor time | No |
| Keep dense totals packed too, and merge them block by block | Merging fell from 7% of processor time to 3%, not counting the prefetch; but it moves to the commit, and holds all of a round's messages | No |

*Wrong guess: that idle threads were lost time.* With the gaps filled, the other phases grew by about as much: summing bins took 20 to 25 ms.
That suggests a shared limit, memory bandwidth or two threads on one physical core, and we did not separate those. A quiet machine may
judge this option differently.

Median rounds in ms, in turn, with seed 7301. The last column still kept blocks for idle threads. Ranks were bit-identical where compared.

| 500M edges, 4 x 4 | ce631d0 | Before | After |
|---|---|---|---|
| `web` | 208, 176, 178 | 148, 128 | 152, 148 |
| `web`, three more pairs | | 148, 171, 139 | 130, 163, 158 |
| `rmat` | 183, 157, 145 | 179, 164, 161 | 178, 129, 134 |

Weighted rows of 8 edges on average, in ns an edge on one core, the best of 12 passes:

| Loop | In the cache | From memory | Kept |
|---|--:|--:|---|
| One loop for all lengths | 1.79 | 2.15 | |
| Unrolled for each length | 1.70 | 2.04 | |
| The same, with both positions derived from one counter | 1.54 | 1.92 | Yes |
| The same, rounding by adding 1.5 x 2^52 | 1.47 | 1.95 | No |
| Gather, multiply and add in three loops, so that the second vectorises: AVX-512 | 1.01 | 1.76 | No |
| The same with AVX2 | 1.88 | 2.59 | |

The personalised example on 100M weighted edges and 2 x 2 took 113 and 125 ms a round before, and in turn with those 103 and 117 with
early forms of these changes; one run of ce631d0 took 122. Its ranks were bit-identical in all. So it has gained less than PageRank.

## A third attempt at the round

**The round on `web` is about 1.5 times faster than that of ce631d0, and the target of 2 is still missed.** The 16 cores are busy for nearly
all of a round, so only less processor time helps.

*Wrong guess: that the kernel's loop was already tight.* Its machine code had about 110 instructions a vertex. A table was opened on its
first use, and that one rarely taken call kept the compiler from moving any look-up out of the loop. All tables on the vertices are now
opened before a visit. The cursor also holds the degree, so the compiler sees that a source's is not 0, and drops the kernel's branch for
dangling vertices. The loop has about 40 instructions, and visiting vertices fell from 0.93 of the time of the internal edges to 0.53 (8dab52eb).

**Narrow bins.** In a graph of 2^34 edges or more, an exact sum's bound leaves few edges that can carry over 30 bits. Such a graph's bins now
take 4 bytes an edge, and the large values are kept aside. By their size that frees 160 MB on a worker with 400M of 40B edges. Forced on for
1.6B edges on four workers, with values of that size, binning and summing bins went from 0.66 of the time of the rows to 0.56 (one profile each).
Weighted edges, and graphs that are binned in several passes, keep 8 bytes.

| Also tried | Result | Kept |
|---|---|---|
| Postponing internal edges until a thread is idle, again (314bf51a) | On a quiet machine, 150 and 117 ms against 150 and 136 without it | Yes, on weak evidence |
| Blocks of half the size, on a processor with 512 KB of L2 | 143 ms against 142 | No |
| Rows without range checks, through `Unsafe` | 0.61 ns an edge against 0.67 in a microbenchmark | No |
| Rows summed into a small scratch array | 0.63 against 0.67 | No |
| Bins in the order of their sources | With 110 edges a tile, binning 1.5 ns against 3.2, but summing 3.4 against 1.7 | No |
| Touching a tile's cache lines first, or copying it from a scratch array | 3.5 to 3.9 ns against 3.2 | No |

At a8b756ea, in turn with ce631d0 on a quiet AMD EPYC machine, with `bench/graph/measure` and seed 73301. All ranks were bit-identical.

| 500M edges, 4 x 4 | Median round, ms: ce631d0 | Now | Ratio of the medians | Median checkpoint, ms: ce631d0 | Now |
|---|---|---|--:|---|---|
| `web` | 233, 243, 191, 194 | 151, 129, 121, 145 | 1.56 | 410, 475, 419, 345 | 335, 324, 291, 354 |
| `rmat` | 249, 232, 215, 202 | 177, 187, 162, 152 | 1.32 | 181, 170, 163, 165 | 165, 199, 138, 135 |

`rmat` is at its target of 1.3, within the noise: two earlier pairs gave 1.24 and 1.09.

## Left undone

- Values for other workers leave after a worker's kernels have all run, so its internal edges are not summed while they travel.
  That order would need an array of all values, 8 bytes a source, and a relay could send on its totals no sooner.
- Unless all weights are 1, each takes 8 bytes, and a weighted edge takes nearly three times as long as a plain one.
- Totals from a sender that has one for half of a partition's vertices or more are merged at once, so each such sender sweeps the table.
- Hashed ids take 16 bytes an edge from parsing until their sources are numbered, which is the peak.
- An input that is not grouped by source is read whole again after a death.
- Relays do not combine above about 230M edges on a 4 GiB worker, for lack of memory.
