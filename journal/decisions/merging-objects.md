# Merging objects: a hash table, larger bins, and a merge for counts

Date: 2027-01-05. Status: standing.

**The problem.** `UrlRank` and `LabelCounts` [lost to a plain loop on one thread](three-table-jobs.md), and tuning had not closed the gap. The target is
1.5 times the loop's speed, as 4 workers of 4 threads on 16 cores. This entry tries other designs. **Both jobs still miss the target, and still lose to the loop.**

These are seconds for the whole process and ten rounds, from one run each on one quiet 32-core VM. "After" is 4b824069, and "Before" is its grandparent.
Line counts and the sums of all ranks or labels agreed with the loops'. `bench/against-plain SCRATCH UrlRank UrlRank-sites LabelCounts LabelCounts-own` runs the same cases.

| Job | Plain loop | Before | After | Against the loop | Memory of all processes |
|---|--:|--:|--:|--:|--:|
| `UrlRank`, 30M links | 22.3 | 25.7 | 25.3 | 0.88 | 15.6 GB |
| The same by site, with the 12 largest sites spread | | | 26.7 | 0.84 | 15.6 GB |
| `LabelCounts`, 50M links in both directions, with `Merge.sumByKey()` | 18.7 | | 31.4 | 0.59 | 10.6 GB |
| The same with its own merge | | 58.4 | 54.6 | 0.34 | 10.4 GB |

## Where the time goes

| Seconds | Start and end | Loading | First three rounds | Other seven | Output |
|---|--:|--:|--:|--:|--:|
| `UrlRank` | 1.6 | 4.3 | 7.8, beside a checkpoint of 2 GB of links | 11.1 | 0.5 |
| `LabelCounts` | 1.3 | 2.0 | 11.8, while nearly all labels differ | 15.8 | 0.2 |

Over the whole job 14 of the 16 cores are busy in `UrlRank`, and 12 in `LabelCounts`, or 10 with its own merge. In profiles of the hash table below, the collector takes under 5% of the processor time. A late round costs about 850 ns
for each link of `UrlRank`, and 350 ns for each update of `LabelCounts`. The target allows about 400 and 100. The loops turn keys into array indexes once, and then spend a few nanoseconds.

These VMs have little usable cache beyond a core's own. On the busy one, a chain of dependent loads took 12 ns a load within 1 MB, 156 within 8 MB and 275 within 512 MB.
Independent loads took 5 to 14 ns.

## The options

Unless they say otherwise, these figures are processor seconds for a quarter of the input. The variants ran side by side on the same four cores of a busy machine, so that they shared its noise.

**A hash table in place of radix partitioning** (built in bf770bdb, removed in 4b824069). Sender and owner found each write's key at once, a batch at a time with prefetching, and kept
keys in their order of arrival. Longs, doubles and counts of one label were merged in place. Other values joined a linked list for their key, which was decoded and merged once.

| | Radix partitioning | Hash table |
|---|--:|--:|
| `UrlRank`, 8 rounds | 100.6 | 94.6, or 97.8 with a flat index of its own |
| `LabelCounts` with its own merge, 5 rounds | **110.7** | 123.7, or 120.0 with 32 MB on the sender |
| `LabelCounts` with `sumByKey`, 6 rounds | **93.2** | 104.3 |

It gains 6% where values merge in place, and loses 12% elsewhere. Each write costs the owner two cache misses and its list a third, and even overlapped they cost more than copying it to a bin.
On the quiet VM, six rounds of `LabelCounts` took 33.4, 30.2 and 28.2 s with 256 KB, 1 MB and 32 MB on the sender.

**A built-in merge for counts: kept.** `Merge.sumByKey()` is an ordinary operator. A table of maps from longs to longs recognises it, and decodes to arrays
instead of trees of boxes (`LongCounts`). The saved bytes are the same. The job takes 31.4 s instead of 54.6, and the Giraph guide's recipe is five lines shorter.

**Larger bins on large heaps: kept.** The owner combined a bin at 64 KB and whenever it had tripled, so it decoded many values three or four times. The first limit now grows with the heap, up to 512 KB.
`LabelCounts` fell from 93.2 to 87.3, and `UrlRank` from 85.5 to 83.2. A limit of 4 MB gained no more.

**No combining on the sender: not kept.** `LabelCounts` fell from 81.8 to 71.6, and `UrlRank` rose from 83.2 to 84.8. But it sends every write, and leaves a hot key's owner unprotected.
We found no simple rule that tells this job's moderately popular keys from those.

**A faster hash of long keys**, 16 bytes at a time, was in 4b824069. `UrlRank` gained 2% with it, so it was removed.

**Splitting large sites.** The generated graph's links go anywhere within a site, so no part of a site is local. We counted, for 7.5M links, 32 partitions on 4 workers and a buffer of 10,000 keys:

| Placement | Largest partition | Writes for each link | Of which to other workers |
|---|--:|--:|--:|
| Hash of the URL | 3.5% | 0.74 | 0.55 |
| Host | 23% | 0.43 | 0.05 |
| Host and first directory | 6.4% | 0.59 | 0.40 |
| Each host in 4 parts | 11.5% | 0.55 | 0.34 |
| Each host in 8 parts | 6.7% | 0.61 | 0.40 |

A placement sees only the key, so it cannot know which sites are large, and splitting all of them loses most of the locality. `Hosts.spreading` takes their names instead.
With the hash table, on different quiet VMs, a round took 2.1 s by host alone, 1.6 s with those sites spread, and 1.5 to 1.8 s by hashing. So placing by site pays only where the network is the limit, and that was not measured.

**Not built.**
- Keeping callers' objects in place of encoding them. A merge may change its first argument, keep its second, or rely on the codec's `TreeMap`. Only boxes and strings are safe, and decoding them costs little.
- Sending each key once, and a number for it in later rounds. It would save `UrlRank` the placement hash, most bytes and the owner's grouping, by estimate half of a round. It needs a dictionary on every sender
  as large as the set of keys, which is what [a graph with text ids](text-ids-on-disk.md) already provides.
- Computing FNV-1a for four keys at once. It is 7% of `UrlRank`'s processor time, so the gain would be under 5%.

## Wrong guesses

- That prefetching would make a hash table as cheap as sequential bins.
- That keeping keys in their order of arrival would let the sender combine far more. With hashing it sends 0.74 writes a link, and with unlimited memory would send 0.65.
- That allocation was the cost. A sampling profiler charged the stalls of inlined lookups to the nearest allocation, and no option for prefetching allocations changed the time.

## The rest of that issue

- `BlockProduct --size 4096 --block 512 --partitions 16` on four workers sends 270 MB. That is each block that a worker needs from another, once.
- A job that makes 24,000 single `get`s in each of four rounds prints the advice to `prefetch` once.

## Older optimisations, switched off

These are processor seconds again, side by side. On the quiet VM, two runs of PageRank by `update` on 200M links agreed: its rounds took 4.0 and 3.7 s,
4.4 and 4.6 without the array for a kernel's own keys, and 4.4 and 5.2 without the array over a range of keys.

| Switched off | Job | On | Off | |
|---|---|--:|--:|---|
| Sampling a sender's objects, to combine only if keys repeat | 60M updates to 2M strings | 51.9 | 52.2 | Removed |
| A class of its own for `Codec.LONG`, and writing maps without an iterator | `LabelCounts` | 112.2 | 113.3 | Removed |
| The array over a range of keys | PageRank by `update`, R-MAT | 53.6 | 59.7 | Kept |
| The loop that prefetches that array | The same, 30 rounds | 51.7, 53.4 | 54.7, 57.2 | Kept |
| Merging a kernel's own keys at once, where no range fits | PageRank by `update`, `web` | 52.4 | 57.6 | Kept |
| `KeyBitmap`, with no array for own keys | The same | 55.1 | 62.5 | Kept |
| The sender's hash map | 300M updates to 300,000 longs | 27.2 | 43.1 | Kept, though with 8M keys it costs 9% |

**Left to try.** Four rounds of `LabelCounts` took 20.8 s with `--partitions 128`, and 25.0 with the default of 32, in one noisy pair. The default was not changed, as light rounds would pay for it.
