# Plain updates, and the other operations on tables

Date: 2027-01-04. Status: standing.
`KeyBlocks` and `PendingBin` are no longer in the code.

**The problem.** Only `sendAlong` was fast. At ce631d0, on 16 cores, 500M updates to 40M random long keys took 9.5 s, where a
throw-away loop in one process took 1.0 s. 100M updates to 10M string keys took 17.9 s, against 1.4 to 2.1 s. A list that grew was
decoded and encoded again for every update that reached its owner.

**Results**, at 90fa74cd, in turn with ce631d0 on 16 cores of a quiet AMD EPYC VM, as 4 workers of 4 threads with checkpoints and TLS
(`bench/updates/run`). The figures are seconds, for three runs each. Totals were checked, and the two builds' outputs had the same digests.
**All four targets are missed.**

| | ce631d0 | Now | Ratio of medians | Target |
|---|---|---|--:|--:|
| 3 rounds of 500M updates to 40M long keys | 28.9, 23.3, 22.5 | 12.4, 11.8, 11.1 | **2.0** | 3 |
| 3 rounds of 100M updates to 10M string keys | 41.2, 36.7, 33.4 | 11.7, 9.9, 11.2 | **3.3** | 4 |
| 7 rounds of PageRank by `update`, `web` 500M | 12.7, 11.5, 11.4 | 7.6, 5.7, 7.2 | **1.6** | 2.5 |
| The same, whole process | 18.9, 16.8, 17.0 | 13.7, 10.8, 13.1 | 1.3 | |
| `components`, `web` 200M with hashed ids, whole process | 26.0, 24.0, 24.0 | 12.8, 12.7, 13.4 | **1.9** | 2.5 |
| The same, rounds only ([why](components-and-paths.md#components-of-a-graph-with-hashed-ids)) | 14.7, 13.5, 13.9 | 2.5, 2.6, 2.5 | 5.5 | |

At 92625e9 the first two ratios were 1.8 and 3.5, in a run where ce631d0 took 29.6 and 42.9 s. On `web` with 100M edges, PageRank by `update` then
gained nothing (0.9): at that size all keys fit in the old build's blocks. [The examples' figures](graph-jobs.md#measurements) are with those of the graph jobs.

Unless they are in that table, the figures below are processor time from a sampling profiler, on a 32-core machine whose load
stood between 40 and 250. They compare methods; they are not speeds.

## Numbers

**On the sender.** `Combiner` replaced `KeyBlocks` (described at the end). It uses an array for keys that fill a range, a map while
its hit rate suggests that all keys will fit, and otherwise only a small cache for hot keys. With binning on the owner, two rounds of the
500M updates went from 9.9 and 6.8 s to 8.7 and 6.0 s, and from 152 to 114 core-seconds: probing and merging bins 22, binning 20,
network 14, G1 copying mid-sized arrays 10, JIT 7, sorting by partition 6, the hot-key cache 4, commit 4. Skipping that cache while it
hits nothing was rejected: it would save 4 ns, and leave a key that turns hot uncombined until the next look.

"All keys will fit" proved the wrong test. With 8M keys and 6M updates a thread, the maps grew to hold keys that seldom came
again, and three rounds took as long as on the old build (7.7 to 8.8 s against 7.8 to 8.7). A map of more than 512K keys must now also
expect three updates for each.

**On the owner, binning was not worth keeping.** `bench/updates/MergeMethods.java` merges 31M updates into 2.5M keys on each of 8
threads. Nanoseconds an update, making the key included, as the range of three runs:

| | Probing loop | Branch-free passes |
|---|--:|--:|
| One map, with a loop that loads the slots first | 28 to 31 | **25 to 26** |
| 64 bins, 16 MB in all | 26 to 33 | 22 to 28 |
| 64 bins, 64 MB | 23 to 27 | 19 to 26 |
| 256 bins, 16 MB | 25 to 33 | 21 to 30 |
| 256 bins, 64 MB | 22 to 28 | 19 to 26 |

Bins win a fifth only when they double the memory. In the engine they cost 52 ns (binning, merging and G1), and the one map with
branch-free passes about 25, so `PendingBin` was removed; 1291967 has it. The map hashes as the frozen index does, so a
commit still visits one shard of that index at a time. A processor with a smaller last-level cache than this one's 260 MB may favour
bins; that was not measured.

**On the network.** Keys and values are offsets from the least in their chunk, in whole bytes. A count for a random key takes 9 bytes
instead of 16. A round of PageRank on 100M edges sends 33 MB instead of 59 on `web`, and 87 instead of 152 on R-MAT.

**A kernel's own vertices** take most updates on a web graph. Nanoseconds an edge for that part of the work:

| | |
|---|--:|
| Three passes under the partition's lock: pick out own keys, find them by a bitmap, merge | 6.3 |
| The same in one branch-free pass | 5.4 to 6.4 |
| A thread's own array over the partition's range of keys, merged after the kernel (`OwnKeyCombiner`) | 4.2 |

The guess that the passes waited for memory was wrong. A microbenchmark gave 3.3 to 4.4 ns for one pass, three passes and a plain
branch alike: the cost is the number of instructions. The single pass was never committed.

**R-MAT lost nothing** by the removal of `KeyBlocks`: on 100M edges a round took 0.46 to 0.61 s before, and 0.36 to 0.63 after.

## Objects

A write is encoded once, with its key's hash, and keeps those bytes up to its owner's commit. One class, `WriteCombiner`, groups a
buffer by key and merges each group. The sender runs it on 1 MB, and when a kernel ends, if a sample of 1,024 hashes shows repeats. The owner runs it on each
of 64 bins when that has tripled, and at the commit. No decoded value outlives its group, so all die young.

- **Binning does pay here**, by reasoning and not by a trial: a lookup of a string is two cache misses, and a merge a decoding and an encoding.
- **Merging in a balanced tree.** A merge of lists must sort or copy to be commutative, so folding n updates in a row takes
  O(n^2). In `ManyWritesTest`, 300,000 elements for one key are each copied fewer than 40 times.
- **Placement** is still FNV-1a, because saved tables depend on it. `KeyHash` lets the table hash the bytes that it has.
- **Not done:** values are still boxed to be merged, and a value that grows is still copied once in each round that touches it.

## Where the time goes now

e936cd7e made three changes, which were measured only together, as the step from 1.8 to 2.0 above. A thread that finds a partition busy queues
its writes instead of waiting (`MergeQueue`). A large map probes four slots of one cache line without a branch. And the hot-key cache is bypassed after all
while nothing hits, with a sample of each batch to notice a key that turns hot.

Both profiles are flat. The shares are of the workers' processor time after the first round, on a busy machine.

| Long keys | | String keys, at a quarter of the size | |
|---|--:|---|--:|
| Merging into the owner's map, half of it cache misses | 38% | Making the key, in the benchmark itself | 10% |
| Sorting, packing and unpacking | about 15% | Encoding and hashing | 12% |
| Network and TLS | about 15% | Sorting and copying into messages | 15% |
| Commit | 10% | Binning and combining on the owner | 17% |
| | | Network and TLS | about 13% |
| | | Commit | 7% |
| | | JIT compiler | 14% |

In the benchmark of long keys the second round takes 3.1 s. The first takes 4.5 s, as it grows the maps and inserts every key, and the third
4.4 s, as it runs beside a checkpoint.

**Tried without a gain,** and not committed. The machine was busy, so a gain of under a tenth would not have shown.

| Change | Before | After |
|---|---|---|
| Merge an update to the kernel's own vertex at once, without a batch, and convert a repeated value to fixed point once. Fastest of 19 rounds, `web` 60M, 4 cores | 0.34, 0.31 s | 0.33, 0.37 s |
| Hash a batch's keys in the loop that loads their slots, to overlap the two. Nanoseconds an update, in a microbenchmark | 27 to 40 | 35 to 45 |
| Send objects in 256 KB instead of 1 MB while keys do not repeat. Seconds of three rounds | 14.6, 13.6 | 15.4, 16.5 |

The guess behind the first was again that instructions are the cost. The time moved to the access of the array. A site of the `web` graph can span more than 100,000 ids,
so those accesses probably miss the core's own cache.

**Arrays as values.** `ByteBuffer`'s bulk copies swap bytes in native code, at a fixed cost for each call. With plain loops (90fa74cd), converting
the inverted index's lists fell from 7.4 of its 69 core-seconds to under 2.

## The new operations

- **`put`.** "The last wins" has no meaning between machines, and within a kernel it would depend on the order of a visit. "The
  highest partition wins" would depend on the number of partitions. Resolving by the table's merge would add two puts of 5 to 10.
  "The greatest wins" needs no more bytes, and can be applied on the sender. A winning put is a removal and an update, so no saved format changed.
- **`fetch`** returns a handle, and does not go through the read cache. An asynchronous `prefetch` would have needed no new
  method, but the next batch could then evict the present one, and every key would cost two more lookups.
- **`keep`** is a call of the kernel. A call of the program would have had to travel with the round's order, and a lifetime of
  "until the next update" needs every worker to know whether any other was updated.
- **`topK`** is an ordinary aggregate, and needed nothing from the engine.

## Earlier: blocks of nearby keys

`update(key, value)` knows nothing of links, so it cannot use a graph's edge layout. PageRank
written with it (`bench/updates/`) must take under 1.3 s a round on 500M links and 16 cores, and aims at
0.53 s: 42 and 17 ns a link, both ends included.

**How it was measured.** 4 workers of 4 threads with TLS, on a 32-core machine whose load stood between 40
and 90 from other work. Wall time said little there (1.7 to 6.6 s a round), so the figure is the workers' CPU
time over rounds 4 to 7 divided by the links, without checkpoints. It still includes waiting for memory that
others were using: one build gave 35 to 40 in different runs. A quiet machine has not been measured.

| ns a link | R-MAT | web | R-MAT, random 64-bit ids |
|---|--:|--:|--:|
| One hash map a task thread (the parent of 372699a) | 65 | 56 | 68 |
| With blocks of nearby keys, and pages found in batches | 40 to 51 | 37 | |
| With a loop that warms the cache first | 35 to 40 | 39 | 69 |

**The hash map.** Its profile was three cache misses: the map's slot (21% of samples), probing (15%), and the
owner's search for the page (21%), whose branches kept its misses from overlapping. Hashing also throws
away what the web graph has to offer, that nine links in ten stay inside a site.

**Blocks.** `KeyBlocks` is a direct-mapped cache of blocks of 512 consecutive keys, in front of the map. It
sizes itself from the keys it sees: all of their range if that fits its share of the heap, and otherwise 2 MB.
A block is claimed after 8 misses and evicted after 120, so sweeping never costs much more than the misses
did. Blocks leave in key order, which makes the owner's work sequential too. Random ids gain nothing.

**Wrong guesses.**
- That R-MAT's 16.8M pages span 2^24 ids. They span 2^25, and with a 6 GB heap the blocks did not fit and
  did not help. They need 256 MB a task thread, which the default heap of that machine gives.
- That the merging loop would overlap its own misses. Alone in a microbenchmark it does (12 to 14 ns, and 12
  with a warming loop). In the engine the warming loop took 49 to 37.
- That a key leaves a task thread once. Its first misses go to the map and the rest to the block: 7% more bytes,
  found by a test. The map now drains through the blocks.

**Not kept.** Binning updates by key range before merging, in the microbenchmark only: 11 to 12 ns with 1 or
8 MB of bins and 10 to 14 with 64 MB, against 12. Not tried: packing messages, which carry 16 bytes an entry.

**Output lines.** `StringBuilder` in JDK 25 formats a double in place, shortest form, without allocating:
65 to 76 ns for a line of id and rank when warm, 124 over the first million. That is 0.3 s for 5M lines, so
no formatter of our own was written. A fixed 17 digits would add bytes, which cost more on HDFS.
