# Combining plain updates

**The problem.** `update(key, value)` knows nothing of links, so it cannot use prepared routes. PageRank
written with it (`bench/updates/`) must take under 1.3 s a round on 500M links and 16 cores, and aims at
0.53 s: 42 and 17 ns a link, both ends included.

**How it was measured.** 4 workers of 4 threads with TLS, on a 32-core machine whose load stood between 40
and 90 from other work. Wall time said little there (1.7 to 6.6 s a round), so the figure is the workers' CPU
time over rounds 4 to 7 divided by the links, without checkpoints. It still includes waiting for memory that
others were using: one build gave 35 to 40 in different runs. A quiet machine has not been measured.

| ns a link | R-MAT | web | R-MAT, random 64-bit ids |
|---|--:|--:|--:|
| One hash map a lane (the parent of 372699a) | 65 | 56 | 68 |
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
  did not help. They need 256 MB a lane, which the default heap of that machine gives.
- That the merging loop would overlap its own misses. Alone in a microbenchmark it does (12 to 14 ns, and 12
  with a warming loop). In the engine the warming loop took 49 to 37.
- That a key leaves a lane once. Its first misses go to the map and the rest to the block: 7% more bytes,
  found by a test. The map now drains through the blocks.

**Not kept.** Binning updates by key range before merging, in the microbenchmark only: 11 to 12 ns with 1 or
8 MB of bins and 10 to 14 with 64 MB, against 12. Not tried: packing parcels, which carry 16 bytes an entry.

**Output lines.** `StringBuilder` in JDK 25 formats a double in place, shortest form, without allocating:
65 to 76 ns for a line of id and rank when warm, 124 over the first million. That is 0.3 s for 5M lines, so
no formatter of our own was written. A fixed 17 digits would add bytes, which cost more on HDFS.
