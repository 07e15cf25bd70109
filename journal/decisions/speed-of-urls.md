# The speed of URLs, from compressed bytes to Parquet

Date: 2027-01-08. Status: standing.

## The problem

With [names in buckets](names-in-buckets.md), the main job on 16 cores was 1.33 times as fast as 05501d78 on `sites` and 1.04 on `crawl`. The aims are 2.2 and 1.8. Its temporary files were nearly twice as large.

All earlier profiles were from four cores of a Zen 5. The first from 16 cores, on an EPYC without AVX-512, showed what those had hidden. Of 788 ns a link on `sites`, the JDK's sort of longs took 33, four times as much,
and its routines for copying took 45, since a short copy ends in a branch for each bit of its length. Compiling and interpreting took 145. After the scan, most stages kept only 11 cores busy.

## The result

**Both aims are missed: by the medians, `sites` is 1.39 times as fast as 05501d78, and `crawl` 1.43.** These are seconds for the whole process, in turn, with [the same commands](../measurements/load-of-tasks-on-16-cores.md) as before.
The VM had no AVX-512, and its host was busy. The new build is 2ec963dc, which also has faster rounds and a better start-up cache. All six outputs of each input had one digest.

| 500M links on 16 cores | 05501d78 | Now | Its load | Its rounds | Its output |
|---|---|---|---|---|---|
| `sites` | 43.1, 34.7, 36.1 | 27.6, 26.0, 22.2 | 20.3, 19.1, 15.5 | 3.1, 3.1, 3.0 | 2.7, 2.6, 2.5 |
| `crawl` | 50.8, 49.2, 53.5 | 38.3, 35.6, 34.3 | 25.9, 25.0, 22.6 | 8.0, 6.8, 7.7 | 2.7, 2.3, 2.6 |

A profile of `sites` at c4878ba8 had 596 ns a link, where the aim allows about 400:

| Stage | Seconds | ns a link | Of them compiling and interpreting | Its loops alone, warm, on a Zen 5 |
|---|--:|--:|--:|---|
| Start | 2.0 | 19 | 7 | |
| Scan | 9.4 | 248 | 17 | About 165, of which zstd is 36 |
| Merge | 3.7 | 86 | 23 | About 18 |
| Rows and partitions | 1.8 | 44 | 12 | |
| Layout | 2.3 | 59 | 17 | |
| Rounds | 3.0 | 63 | 11 | |
| Output | 3.0 | 77 | 18 | zstd takes 13 |

`web`, a slice of `sites` with 140B links, the same fully shuffled, rows in Parquet, and pairs of URLs also gave the ranks of 05501d78. They were 1.4, 2.3, 1.8, 1.35 and 1.2 times as fast,
but in single runs of 25M to 64M links on four cores of an overloaded machine.

## What each change gains by itself

Nanoseconds a link on `sites` unless stated, from `perf` or from a harness around the product's classes, on a busy machine. Single figures vary by a fifth.

| Change | Before | After |
|---|--:|--:|
| A quicksort without branches, shared lengths from the digits, and copies of whole 64 bytes; ns a name without AVX-512 | 370 to 420 | 230 to 245 |
| The same with AVX-512 | 190 to 245 | 190 to 210 |
| Making keys by the word; ns a name, with the sort | 233 to 273 | 172 to 188 |
| Lookups in short loops, with slots of four bytes and the last name sought in front | 52 to 56 | 47 to 48 |
| Finding fields 64 bytes at a time | 14 | 12 |
| Passing rows on whole, and reading on for a buffer's last line | 12 | 5 |
| zstd writes into the parser's buffer; all copying routines, measured with the next row | 21 | 16 |
| Parquet's pages written directly, with front-coded strings; seconds of output on 16 cores, on two VMs | 3.8 | 2.6 to 3.3 |
| The same; MB for 11M URLs | 284 | 258 |
| A menu stored once in a block of rows; bytes a link, in each of three copies | 2.00 | 1.05 |
| With that, the runs' rows dropped once translated; peak MB of temporary files for 125M links | 1,852 | 1,223 |

05501d78 peaks at 1,133 MB there, on two workers of 700 MiB. The 1,223 include the built partitions, about 170 by estimate. `crawl` has no menus, and its peak was not measured.

Four changes are for clusters, and were not timed there one by one:

- Ranges of named rows go to the workers in order, as the buckets do. On four workers, 97% of the output's requests for names are then local. Sixteen real workers had each fetched 1.5 GB.
- Chunks are twice as large from 33 threads on, so a merge has fewer runs.
- A long run had blocks of 8 KiB. They compress 2% worse than those of 16, but the block that each bucket fetches in vain was a ninth of its bytes, by calculation.
- The HDFS client's queue holds a whole row group, so that the next can be encoded meanwhile.

On 16 real workers with 17.5B links, in single runs, the scan fell from 125 s to 102, where 05501d78 takes 135. **The merge is slower there than its 74 s.** It took 94, and then 116 with these four changes and with tasks that fetch ahead.
The cause is not known. My guess is that twice as many fetched buckets outgrow their sixth of the heap, and come back from the disk a block at a time.
Tasks now fetch ahead only while both inputs fit in memory, and the smaller blocks were taken back, since they double such reads. Neither was timed when this was written.

Strings are front-coded only if a file's first page ascends. DuckDB 1.5, pandas 3.0 with Arrow 25, and Spark 4.1 read the ranks of URLs. The files keep the bounds of each row group and the pages' checksums, but have no index of pages.

## What failed

- **The Vector API,** for fields, hashes and comparisons, took the scan from 153 to 188 ns a link to 132 to 155. It gained nothing in a thread's first 16M links, which are half of its share of this job. The incubating module also costs each executor its linked classes in the start-up cache,
  and every other JVM that parses would need the plain code too. At 140B links it would save 1% of the target's budget.
- **Codes of four bytes in the merge** (the commit "Try codes of four bytes in the merge of names"). I expected fewer ties to make it a third faster. Taking the branches out of the tree gained nothing either.

  | Runs | 128 | 2,048 | 30,000 |
  |---|--:|--:|--:|
  | One byte: ns a key, `sites` and `crawl` | 86, 98 | 128, 118 | 221, 307 |
  | Four bytes | 106, 104 | 128, 136 | 208, 246 |

- **Front-coding all strings** made unsorted lists of URLs 1.4 GB, where Arrow's take 1.0. It hides whole repeats from zstd.
- **Fewer bytes for runs.** A key of a slice of 140B links takes 48 bytes plain and 25.8 compressed. Level 3 saves 2%, and a dictionary of 64 KiB 5%, each for two thirds more time.
- **Chunks of 32 MiB** gave the same time on 16 cores as those of 128: 26.0 s against 26.1.
- **Copying strings straight from Parquet's pages,** without a buffer for each, gained nothing that showed. Reading Parquet still costs about 70 ns a link more than text.
- **My counts of instructions** promised about twice the gains that the loops gave.

Two ideas were only estimated. Numbering a site's names by their suffixes saves one window of the hash and adds a branch, and half of a chunk's distinct names are far ones, alone in their sites.
Comparing a row with its site's last one would spare about half the lookups of `sites`, or 3% of the job, and nothing on `crawl` or on shuffled rows.

## What is left

- Compiling is still the largest entry in every stage after the scan. Those stages last two or three seconds, and a hot method that is deoptimised seems to stay in the interpreter until the optimising compiler reaches it.
- The scan ends with over a second of mostly idle cores, since a compressed file cannot be split.
- The merge on real machines is [taken up here](merge-at-scale.md), and the processor's time [here](urls-against-their-floors.md).
- The runs' keys are now half of the temporary files. Where the dictionary is safe in a store, they could go after the merge.
- If a worker dies that had stolen the translation of a run, that run's splits are read again.
