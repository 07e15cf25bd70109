# Menus, the sort of names and Parquet: URLs against their floors

Date: 2027-01-08. Status: standing.

## The problem

After [the first work on their speed](speed-of-urls.md), 500M links of URLs on 16 cores were 1.52 times as fast as at 05501d78 on `sites`, and 1.43 on `crawl`. The aims are 2.2 and 1.8.

## The result

**Both aims are still missed.** e82d75b0 [ran in turn with 05501d78](../measurements/e82d75b0-on-16-cores.md) on 16 cores of an EPYC without AVX-512. The digests agreed.

| Seconds for the whole process | 05501d78 | e82d75b0 | Its load | Times as fast, by medians |
|---|---|---|---|--:|
| `sites` | 35.3, 32.1, 36.0 | 20.9, 20.6, 21.4 | 15.0, 14.7, 15.3 | 1.69 |
| `crawl` | 41.0, 42.1, 43.3 | 28.6, 33.5, 31.3 | 18.8, 22.4, 21.0 | 1.35 |

So `crawl` shows no gain from this work. Earlier, 65d2cad2 took 20.0, 21.2 and 21.1 s on `sites`, and 32.5 on `crawl`.

A few commits after 65d2cad2, these gave the digests of 05501d78. They are single runs on four cores of an overloaded machine, where starting and compiling weigh more.

| Seconds | `sites`, 100M links | The same shape in Parquet | `crawl`, 100M | 35M of `sites` with 140B | 17.5M of those, fully shuffled |
|---|--:|--:|--:|--:|--:|
| 05501d78 | 26.5 | 30.1 | 24.7 | 21.0 | 23.1 |
| Now | 18.2 | 21.2 | 21.3 | 14.0 | 12.5 |

One worker with `--memory 3g` loaded 402M links among 51M URLs in 47 s, and 05501d78 in 58. Temporary files peaked at 4,541 MiB against 4,147; built partitions are about 450 of those, by estimate.

## Each stage beside its floor

Processor nanoseconds a link on `sites`, from `perf` on those 16 cores; 554 in all. Stages are told apart to about half a second, which is 15. Floors marked * are from bare prototypes on `crawl`, on a faster processor.

| Stage | Now | Of that | Floor |
|---|--:|---|---|
| Start | 30 | Nearly all loading and compiling | |
| Scan | 215 | zstd 58; fields and menus 17; lookups 28; keys 12; sort 35; copies 15; rows 8; compiling 17 | 117 to 131: zstd as it is, 38 to 41* for fields and lookups, and 21 to 32* for the sort |
| Merge | 85 | The tree 27; copies and checksums 19; TLS and the kernel 11; compiling and collecting 14 | 21, for its loops alone and warm |
| Rows and partitions | 45 | Compiling about 10 | |
| Layout | 60 | Compiling about 15 | 19 to 28* |
| Rounds | 60 | | |
| Output | 59 | zstd 17; fingerprints of lines 6; compiling about 8 | 30, for its loops alone and warm |

The merge and the layout are over twice their floors, and over a tenth of the job. No entry of the profile but zstd and the compiler reaches 6% of the job, and cores are idle for a fifth of it.
The aim allows about 410 ns, so it takes two thirds of all that lies above those floors.

## What each change gains by itself

From one thread on a busy Zen 5. Ratios are medians of old and new code in turn in one JVM, whose single pairs vary by a fifth.

| Change | Gain |
|---|---|
| A row's first targets are compared with those of its site's last row, and then neither split nor looked up (`Menus`). It stops if rows repeat too little | Fields and lookups fell from 67 ns a link to 33, by profiles that were scaled to zstd's share. Copies rose by 2. |
| The sort keeps seven bytes beside each key until a range fits the cache | The sort fell from between 30 and 39 ns a link to 26; the scan took 0.92 of its time |
| It passes over digits that all keys share | The scan of one file of `crawl` took 0.89 of its time, within the noise |
| Parquet's pages are decompressed into reused arrays, and strings are read where they lie | The scan of rows in Parquet took 0.82 of its time |
| Parquet's strings are coded in batches | Spelling and writing took 340 ns a page for 364. The old method was compiled five times |
| A worker starts with its largest tasks | Not timed. The scan of `crawl` had ended with two seconds on two threads |

## What failed

- **Hints that counted edges.** A menu's origin was first given as a distance. A line that straddles two buffers goes to the other parser, so the count was wrong; a test found that before it was committed. Menus now have numbers.
- **Menus for Parquet,** found after the rows are split: 0.96 of the scan's time, for 35 lines.
- **Breaking the merge's ties 32 bytes at a time, without a branch:** 7% slower. Most ties are along a host or a directory, which is also why wider codes had not helped.
- **Reversing a usual host without a loop:** 8.5 ns a link against 8.1.

## What is left

- Each fetched byte is allocated three times: as the answer, as its frame, and decoded. With the blocks' buffers, a merge makes 24 bytes of garbage a link. Answers that travel as payloads, and are read in place, should save about 10 ns.
- Rows are encoded three times and decoded three times. Translating only what a menu does not repeat should save about 6 ns.
- Compiling takes 58 ns in the optimising compiler alone, three quarters of it after the scan.
- A worker with one thread does not merge while it waits for a bucket. On 144 such machines it waited for half of the stage, though it served others meanwhile.
