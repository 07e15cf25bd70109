# Loading on uneven machines

Date: 2027-01-05. Status: replaced by [sorted-rows](../decisions/sorted-rows.md). Its work stealing stands, in [one-input-mechanism](../decisions/one-input-mechanism.md).

**The problem.** Loading 40B edges on [100 one-core VMs](../measurements/hundred-machines.md) took 95 to 123 s, while a fast worker needed only 43 s of processor
time. VMs differ by a factor of two or more, and each of the load's three steps waits for the slowest.

**The result so far is disappointing: the load did not get shorter.** The runs below were on a later day's VMs, which generated the same input
18% more slowly, so they cannot be compared closely with the earlier ones. Each is a single run, and their events are in `bench/results/cluster/100`.

| Step, s | Table i | Table j | Table k, on slower VMs still |
|---|--:|--:|--:|
| The driver lists and samples the input | 13.0 | 8.9 | 10.3 |
| Workers read, sample and pack | 60.5 | 60.5 | 69.6 |
| They shuffle and build | 36.1 | 41.8 | 35.0 |
| They exchange keys | 5.4 | 5.3 | 7.4 |
| The whole load | 116.6 | 118.4 | 124.2 |

One worker's executor spent 16 s in zstd, 12 in the rest of reading, 8 in building, 3 in the compilers and 2.4 in the collector.
The `zstd` command takes as long on such files as our reader does, so only another codec would shorten that part.

## Work stealing

A worker that has read its own splits takes unread ones from others, if it holds a replica (`SplitQueue`, fbfde197; for text ids, 5778e954).
It stops when its packed edges take 55% of its heap. The slowest worker read at half of the median speed, so its own splits would have taken it
about 85 s, and the step took 60.

But memory is too tight for a thief to keep what it stole, so the edges go back to their owner in the shuffle. That took 12 s in table i, and about 18 in table j.

| Tried | Result | Kept |
|---|---|---|
| Stealing up to 64% of the heap (d01205f3; removed in 6004b0bc) | The fastest workers had stopped at the limit. With the higher one, reading took as long as before, and the shuffle longer | No |
| Sending a part of each split in turn (1ca2f3c8) | See below | Yes |
| Stealing splits that lie on other machines | Not built: it would add to the shuffle, as the higher limit did | |

During the shuffle even the slow workers were idle for a third to a half of the time. A sorted split has one owner, and on 100 workers the flow control window
to one peer is 480 KB, so a sender that drains one split at a time waits for credit. It now sends to all of its owners at once.
In table k that step was shorter although the others were longer, but fewer splits may also have been stolen there.

## Shares by speed

Workers get edges in proportion to [their speed in reading](../decisions/slow-machines.md), as far as memory allows. In table i the largest shares were 9% above the mean,
and [the job failed](../measurements/hundred-machines.md#a-survivor-ran-out-of-memory). They are now planned at 4.6% at most. Reading predicts rounds only roughly:
the worker that was most often last in table i's rounds had one of the largest shares. Three workers with small shares were still busy for 69 to 79% of a round,
against a median of 64%, so with even shares they would have been last.

## The driver's part

*Wrong guess: that sampling twelve files side by side is quickest.* In a fresh JVM on one core all twelve load the same classes together, and none had finished
within the 6 s that the driver waits. The first sample now runs alone, with two hedged requests behind it. Meanwhile the workers load Hadoop's classes and connect,
which they used to do only when told to read. The remaining 9 s are mostly class loading and compiling, on a core that the driver shares with a fresh controller.

## Building

| Change | Evidence | Kept |
|---|---|---|
| A bucket stays unpacked between its two passes (fbfde197) | Not timed alone | Yes |
| Sparse targets are numbered by a radix sort, not a hash table (24c162ee) | Not timed alone. With the other changes, 500M hashed edges load in 12.4 s, against 15.0 for ce631d0 | Yes |
| Rows are allocated from slabs that the collector does not copy (6b6692ba, 28ab923e) | Copying was 10% of a load's samples in one profile. Timings on a busy machine could not resolve a gain | Yes |
| Smaller buffers in the distribution sort, to stay in the cache: 2^15 to 2^17 edges in place of 2^19 | The shuffle's share of a profile of `rmat` did not change | No |

`rmat` still loads in 5.6 to 6.1 s, no faster than in ce631d0, and that is why it misses its target. Nearly all its edges are distributed twice, by source and then by target,
and those two steps are a fifth of the load.
