# Names travel during the scan

Date: 2027-01-10. Status: standing. Runs have since got [another coding, and the merge a radix heap](coding-of-runs.md).

## The problem

At the target, 140B links on 128 machines of four cores, the scan took 171 s and the merge of names 138. Each of 17,000 files became a run. A worker fetched 6.8 GiB in 1.27M blocks of 5.6 KiB, which their holders read from their disks a few at a time.
The scan sent nothing, and ended in a tail of 11 s. The merge's tail was 30 s.

Those bytes need 70 s of a link of 100 MB/s. The fastest machine had read 193 files where the median read 132, so it needed 100 s to serve its share. That alone would explain the merge without its tail.

## Options

| Option | |
|---|---|
| Runs that span files | A file's chunk takes 340 MB, so the memory holds one and a half. Longer tasks also lengthen tails and repairs. Not built |
| Each worker merges its own runs (Riffle) | A worker's whole share has 0.24 distinct names a link, and its runs 0.25. That saves 4% of the bytes, for another pass of 70 ns a link. Not built |
| Holders order their disks by key, or readers fetch several buckets at once | Longer reads, but the link still takes 70 to 100 s after the scan. Not built |
| A zstd dictionary from a pilot | Blocks of 24 KB were 7% smaller, and no quicker. That is about 1% of these stages |
| Other settings of zstd | A longer least match changed under 1%. Hardly searching for matches is two to three times as quick, and 25% larger |
| [Fingerprints](fingerprints.md) | Not exact |
| Senders push to each cell's worker (Magnet) | A slow receiver stalls senders or loses pieces, and a newcomer cannot catch up |
| **Receivers pull their cells during the scan** | Chosen |

## The design

- **A pilot** reads 2 MB of names from the head of one split a thread, and cuts them into *cells*: 4,096 at the target. Runs end a block at every cell, so a run's piece of a cell is mostly one block.
- **Each worker collects some adjacent cells.** Whenever one of its tasks ends, it asks the others for their new results in the background. At the target that is 400 KB from each, in one read. It appends each cell's blocks to one file.
- **That inbox is only a cache.** The runs stay where they were made, so tasks are as small and as repeatable as before, and a death loses no more. A reader takes a result from the inbox only if its digest is the one that counts, and fetches the rest. A thief fetches from the runs, and not from its slow victim.
- **It is bounded.** It takes at most twice what its worker has written itself, and is given up when the disk runs short. A cell is deleted once it is merged.
- **A poor pilot costs only the overlap.** A cell of over 2.5 times the mean is cut again from the runs' own samples, and fetched as before.
- **The numbers that a bucket gives to 16 runs share a block.** At the target a worker had 480,000 such blocks of 1 KB, and by calculation now has 65,000.

There is no pilot on one machine, for a short scan, beside saved names, or where each pair of workers has too little for the messages, as with 40B links on 1,000 machines.

## The merge of thousands of runs

[An earlier entry](merge-at-scale.md) found that cache misses did not matter with 2,091 runs. With 17,000 they do: each key touches its run's block, cursor and list of numbers, all cold.
So beyond 1,024 runs, 128 at a time are merged first, and a byte for each key remembers its run. These are processor ns a key for a whole task of 8.5M keys, zstd included, in five repeats on a busy machine:

| Runs | One level | Two levels |
|--:|---|---|
| 700 | 265 to 330 | 292 to 522 |
| 2,000 | 273 to 318 | 235 to 343 |
| 17,000 | 272 to 341 | 192 to 270 |

The rows differ in their share of distinct keys, so compare only along a row. Groups of 64 did as well as 128. Of what is left, zstd takes nearly half.

## The tails

A model of 128 workers, whose speeds ranged from 0.3 to 1.46 as at the target, gave the scan a tail of 11.5 s, where 11 was measured. The cause was not the last task. A slow worker left 90 tasks to twelve neighbours.

| Seconds beyond a perfect packing, modelled | Scan | With machines alike in fours | Merge of cells |
|---|--:|--:|--:|
| As it was | 11.5 | 14.3 | 8.5 |
| A backup as soon as its own worker's pace shows a task to be late, by any idle thread | 8.2 | 12.0 | 7.0 |
| **And six more thieves, up to 55 workers away** | 4.9 | 5.2 | 6.0 |
| Any worker may steal | 4.5 | 4.7 | 5.9 |

## Results

`bench/churn/width` with `WORKERS=8 THREADS=4 MBITS=600 MEMORY=3g SLICES=256 FILES=1024 PARTITIONS=256 ROUNDS=2`: 547M links on one machine of 32 cores, in turn, three times each. The input is local, so it does not share the link. All ranks had the same bits.

| | efe77a3a | 452bb756 without forwarding | 452bb756 | Floor |
|---|---|---|---|---|
| Pilot, seconds | | | 0.5, 0.5, 0.5 | |
| Scan | 9.2, 6.8, 6.5 | 7.3, 6.9, 6.6 | 8.1, 7.6, 7.7 | 2.8, at 165 ns a link; 5.7 for the link if all is forwarded |
| Merge | 9.8, 8.5, 8.2 | 8.4, 8.3, 8.5 | 3.8, 3.8, 3.8 | 5.7 for the link if nothing is |
| The whole load | 25.9, 21.2, 20.4 | 21.6, 20.7, 20.7 | 18.2, 17.7, 17.7 | |
| Bytes a link that the merge fetched | 6.29 | 6.29 | 1.2 to 1.5 | |
| Peak disk, GiB | 9.6 | 9.1 to 9.2 | 8.8 to 9.2 | |

So forwarding by itself takes these stages from 15.2 s to 12.0, for 1.5 to 5% more processor time in the job.

**It hides waiting, and saves no work.** On 128 machines of one core, whose network is that core, the old load hardly waited. Scan and merge took 259 s with efe77a3a and 270 with 1e7c290f, in single runs with the same processor seconds. That build had neither the two levels nor the far thieves.
Machines of four cores had not been tried when this was written.

## What stands in the way

- **Processor time.** The profile is flat but for zstd, which takes about 160 ns a link for the input, the runs and the dictionary. No Java method takes over 9. Runs are still compressed once and decompressed once, and the dictionary is compressed once. Nothing here makes one machine quicker.
- A merge reads its cell from the disk before it computes. Another thread could do that for the next cell. The last few percent are [now fetched first](repairs-in-a-load.md).
- A dead worker's cells are collected by nobody unless a newcomer arrives.
