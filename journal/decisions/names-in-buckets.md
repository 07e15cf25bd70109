# Names in buckets: numbering text ids as repeatable tasks

Date: 2027-01-08. Status: standing.

## The problem

On a realistic crawl the load was three quarters of the job, at about 720 ns a link. Its state lived in the workers that had made it, so any fault before the load was recorded started it again, and
`InterruptedLoadTest` showed a job that never ended. Ids have to stay what they were, each name's position in [the order of the keys](text-ids-on-disk.md), because labels, saved graphs and stored tables depend on them.

Spelling ids out had a second fault. Each id that was out of order restarted a sequential read of 1 MiB, so the manual's own `Heard` job all but hung on URLs.

## Three designs

All three first give each distinct name in a chunk of 128 MiB a local number. They differ in what follows. `bench/prototypes/names/Numberings.java` has all three, and was removed by the commit
"Remove the prototypes of numbering". They gave the same checksum of all pairs of name and id on every input.

- **Sorted runs.** A chunk sorts its names, front-codes and compresses them. Each bucket merges its range of all runs.
- **Dealt.** A chunk deals its names to buckets unsorted, and each bucket hashes them and sorts its distinct names once. Its bounds came free, from an untimed sample.
- **Fingerprints.** A chunk sends 128 keyed bits for each name to a directory. Only the first chunk to mention a name sorts and sends it, and the id goes back through the directory.
  Under one chance in 10^10 of a collision among 100B names takes 106 bits at least.

Nanoseconds a link after the chunk's own lookups, in three runs in turn on one core of a busy machine; then the bytes a link that are sent, and those that are kept. Rows are left out.

| Input | Distinct names a link: in a chunk, in all | Sorted runs | Dealt | Fingerprints |
|---|---|---|---|---|
| `sites`, 100M links | 0.21, 0.089 | 106, 113, 116; 4.4, 7.7 | 114, 124, 121; 5.8, 9.1 | **71, 76, 75**; 6.2, 26.4 |
| `crawl`, 60M | 0.18, 0.066 | 98, 96, 123; 2.9, 4.9 | 113, 108, 113; 4.5, 6.5 | **63, 68, 66**; 4.6, 19.2 |
| 50M of `sites` with 140B | 0.26, 0.25 | **153, 134, 146**; 6.8, 18.3 | 183, 178, 154; 7.9, 19.5 | 163, 177, 163; 11.8, 45.6 |
| The same, fully shuffled | 0.80, 0.67 | **424, 447, 418**; 20.7, 51.4 | 432, 480, 521; 23.4, 54.0 | 527, 574, 521; 33.6, 133.0 |

**Sorted runs were built.** Fingerprints save about 37 ns a link on a whole graph, which is under a tenth of the load. But a repeatable task cannot ask a directory as it goes, so every name must wait on the disk for the
answer: three to four times the room, or the compression that is most of the saving. They send 40 to 70% more, which at the 17 to 28 ns a byte of the VMs costs what they save. They need four more barriers, and a statement of odds.
Runs compare whole names, so two are never merged.

I expected dealing to win, since it sorts a name once and not once in each chunk. It does not: unsorted names front-code badly, so a third more bytes go through zstd, and hashing them again in the bucket costs as much as the merge.
It also needs the bounds before the scan. A pilot can read only the heads of compressed files, and if each file is sorted, those all lie in the first buckets. Runs are sampled after they are written, so any input is cut evenly.

## What was built

`NamedRows` lists the stages. All are [tasks of the one mechanism](../../engine/core/src/main/java/tessera/core/stage/package-info.java), and the plan is three decisions: the sizes of runs, the buckets' bounds, and their sizes.
Only the files' fingerprint is recorded, since any plan gives the same ids.

- **Rows stay with their run until their names have ids.** Sending them to their source's bucket first would save one encoding of the rows, about 8 ns a link. But far names would travel twice, and the rows would move again to the partition's owner.
- **A run must be the same bytes on any worker,** because a bucket's positions refer to the first attempt. So the chunk's size is decided once, and a chunk ends with the very edge that fills it, however the reader cuts its batches.
- **No replicas and no waves.** Runs are kept until the job ends, so a lost bucket is merged again from them, and a death costs the dead worker's share of each stage. They are deleted if a disk has less room left than they take.
- **The merge spells out only the winner.** With offset-value codes, a comparison never looks at the prefix that front coding left out, so a run's state is three integers.
- **Runs and the dictionary are compressed unless they stay in one machine's memory** (`Packer`). zstd halves them, for about 4 ns a byte there and back. Every sixteenth key of the dictionary is whole, so any is reached quickly.
- **`--by host` on a saved graph** no longer lays out the graph of pages. It merges their rows by the buckets' ranges, and groups those.
- **Out of order,** `Speller` fetches one block, and the worker keeps it. Ascending ids go through a window with read-ahead, which the others do not disturb.

## Measurements

**The aim was 2.2 times the speed of 05501d78 on `sites` and 1.8 on `crawl`, on 16 cores. On four cores it is 1.3 and 1.0; 16 were not measured.** The machine had 32 processors and a load average of 50 to 160, so single
runs vary by a tenth. Whole process, 30 rounds, Parquet output, two workers of two threads, in the order old, new, new, old, old, new.

| Rows of URLs | 05501d78: seconds; of them the load; processor seconds | Now |
|---|---|---|
| `sites`, 500M links, seed 41 | 91.4, 98.4, 99.1; 71 to 78; 328 to 333 | 72.3, 74.7, 74.2; 57 to 58; 253 to 263 |
| `crawl`, 125M links, seed 977 | 31.8, 28.0, 26.1; 19 to 24; 97 to 100 | 27.5, 28.9, 28.6; 19 to 22; 95 to 105 |
| 50M of `sites`, fully shuffled, text output, one run | 32.0; 24; 116 | 24.3; 16; 88 |

Ranks in text were bit-identical on `sites` with 100M links, on the `crawl`, and on the shuffled slice. At 500M they were not compared.
`Heard` on 5M links takes 7.6 s, where 05501d78 was stopped after 60.

| Fault, with 12 one-thread workers on the four cores and 100M links; one run each | Time, of 52 s without a fault |
|---|---|
| A silent death at 70% of the load | 1.13 times. With four workers it was 1.26 |
| A kill every tenth of that time | The load ended at 3.5 times, and the job had not at 4. With four workers the load had not ended at 4 |

One worker with `--memory 3g` loaded 406M links of `sites` in 49 s, against 60. Its temporary files peaked at 7.0 GiB, against 3.7, **which misses the aim of no more room.** By estimate 1.1 of that is built partitions,
and compressing the dictionary has since saved 0.7. The rest is what a recovery is spared: the runs, and the rows twice.

### Each stage beside its floor

Nanoseconds a link on `sites`, from `perf` on the same busy machine. The loops are from 100M links, and compiling and page faults from 500M, where the whole job takes about 510.
The floors marked * are from earlier prototypes on `crawl`; the others are bare loops on this data, in cache.

| Stage | 05501d78 | Now | Floor |
|---|--:|--:|--:|
| Decompressing the input, with its copies | about 55 | about 55 | |
| Finding the fields | 28 | 16 | 8 |
| Looking names up in the chunk: hash, cache misses, comparison, adding | 70, and most of 44 in the JDK's copies and comparisons | 12 + 13 + 9 + 13 = 47 | 18 without misses; 38 to 41* with the fields |
| Making keys, and sorting them | about 40 | about 36 | 21 to 32*, with the merge |
| Compressing names and reading them back | about 80 | 0 in one machine's memory, otherwise about 55 | |
| Merging | about 10 | 14 | |
| Rows: positions, ids, partitions | about 20 | about 25 | |
| Laying out edges | about 20 | about 20 | 19 to 28* |
| Compiling and interpreting | 56 | 60 | |
| First touches of memory | 20 | 55 | |

No loop of the numbering is now a tenth of the job. What the numbering does not touch, which is the input's zstd, the compilers, the kernel, the layout and the rounds, came to over 300 ns a link, against the 320 that the aim allows for everything.
First touches cost 25 to 95 ns a link for the same build and input, depending on what had just run, so they hid gains on small inputs. The new load holds its results on the heap, and touches more of it.

## What failed

- **Comparing a row with the one before,** to take a shared menu without hashing, gained nothing: a crawler interleaves sites, so the row before is another site's.
- **Cheaper settings of zstd.** A tiny hash table saved 18% of the time for 14% more bytes. Level -1 and lz4 saved a fifth, for 40% more.
- **Smaller chunks** fit the cache no better: at 8 MiB the lookups cost the same, with a fifth more names to sort. Chunks of 512 MiB found 2% fewer names than those of 128.
- **Unrolling the hash and the comparison** took them from 30 to 21 ns in a bare loop, but at first gained nothing in the product. Inlined into one method they used up the compiler's budget, and in some runs every read of a word became a call.
  `compiler.json` now keeps them apart, which took the lookups on `crawl` from about 90 ns to 60.
- **A plain dictionary** was the first choice, since it took no more room than two compressed copies. But one worker never had a second copy, and it was a fifth of the temporary files.

## What followed

[The speed of URLs](speed-of-urls.md) has the later loops, the smaller temporary files, merges of 30,000 runs, and what is left.
