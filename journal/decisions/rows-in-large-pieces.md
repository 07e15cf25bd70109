# Rows travel in large pieces

Date: 2027-01-10. Status: standing. [From the merge to the rounds](from-the-merge-to-the-rounds.md) has since changed how long rows are merged, and when they are fetched.

**The problem.** At the target (140B links, 128 workers of 4 cores, 17,000 files, 2,048 partitions), 8e82dd9b took 146 s from the end of the merge of names to the first round, in a single run.
Numbering rows took 27 s, building partitions 88, and layout and keys 31. The tasks of the first two took 34 s. Each worker fetched 2.0 GiB in 690,000 blocks, for 1.4 GiB of rows. The code shows three causes.

- Each file's rows stayed a run of their own, and every partition took a piece of every run.
- A merge decoded one whole block of each run. 17,000 blocks of 3,072 links are nine times its memory, so it took a second pass through a temporary file.
- From 24 workers on, one thread fetched for most of a worker's tasks before any of them ran.

## What was built

| Change | What it gains by itself |
|---|---|
| **A task merges its runs as it numbers them** (`RunMerger`). It holds the ids of all its runs, in an eighth of the heap, and adds no pass over the rows | Pieces are tasks times partitions. On 8 workers with 384 files and 1,024 partitions, building fetched 67,000 blocks for 352,000, and took 2.7 s for 8.2. Numbering took 3.2 s for 2.1. Single runs on a busy machine, together with the next two rows |
| **Blocks stay encoded in a merge** (`BlockReader`), which decodes 512 links at a time. The format is unchanged | 2,048 runs of 32 KiB blocks merge in one pass. From 384 runs a link takes about 12 ns. Without it, larger blocks would have meant more passes |
| **A block is trimmed by copying bytes,** from the last row that repeats no targets | On 128 machines a typical worker fetched 1.04 bytes for each byte of its rows, where the target's had 1.4 |
| **A task fetches when it runs** (`ReadAhead`). Half of the threads fetch at once, so that the others compute. Neighbours are fetched together only until a holder's answer has 128 KiB, and a result's piece 16 | Not timed alone. On one machine no thread waits for a link |
| **A source block is an item of the draft,** and not a whole partition | One partition of 68M links, as a survivor adopts it, is drafted by four cold threads in 1.07, 1.07 and 1.16 s, against 2.04, 2.37 and 2.42 |
| **Dense ids are counted without a second sample** | One step less when memory is tight. On four workers of 1.5 GB that step read all rows again, for 1.4 s of a load of 45 |
| **A worker copies a result to `--store` as its task ends.** One whose task fetched much waits for the end of the step. The plan travels with its decisions | A store adds one step to a load of names, where it added 12. The dictionary leaves during the merge, and the built rows during the layout, when links are idle. Not timed on a real link |
| **Links within a site of many partitions count as external** | See below |
| **The blocks of a large HDFS directory are asked for side by side,** and the checks of each file use no patterns | Planning 17,000 files takes 1.6, 1.7 and 2.3 s against 2.3, 2.3 and 2.5, with the NameNode on the same four cores. Listing them takes 0.5 s more |

All but the store and the external links were timed together against efe77a3a, in turn, on a quiet machine of 32 cores. The ranks of the URLs were bit-identical.

| The load, in seconds | efe77a3a | With these changes |
|---|--:|--:|
| 365M links of URLs (`SLICES=384 bench/churn/width`, seed 11) | 26.4, 21.0, 20.9 | 20.5, 20.3, 19.7 |
| Of that, the longest worker's building of partitions | 2.6, 1.9, 2.0 | 1.1, 1.3, 1.1 |
| 300M shuffled numbers (`rmat`) | 11.0, 7.4, 7.1 | 7.5, 7.2, 7.1 |
| 300M sorted numbers (`crawl`) | 4.1, 4.2, 4.2 | 4.1, 4.1, 4.0 |

**On one machine that is 3% of the load.** These stages are only about a seventh of a job there, so they cannot give the 1.25 times that was wanted of it.

## On 128 machines

One run of 1e7c290f: 128 workers of one core, 38.4B links in 16,384 files, so that a core had about the target's share. It had neither the dense count nor the last change to costs. No older build ran beside it.

| Seconds | The target at 8e82dd9b | Last worker | Median worker | Floor, estimated |
|---|--:|--:|--:|---|
| Numbering rows | 27 | 17.7 | 14.1 | 7: 17 ns a link on the test machine, and 2 s for the bytes of the ids |
| Building partitions | 88 | 24.1 | 18.8 | 11: a worker sent and received 840 MB, at 10 ms of its core for each, and a merge takes 3 |
| Layout and keys | 31 | 27.1 | 11.7 | 8: 25 ns a link on the test machine |
| Blocks that a worker fetched to build | 690,000 of 3 KiB | | 22,000 of 19 KiB | |

The median worker needs 45 s, and the cluster took 75 with the steps in between. Most of the difference was one worker, which was also last in the rounds, at 1.7 times the median. It was no slow machine: it had 535 MiB of rows for 380.
The largest site has about one worker's share of the links, so nearly all of its links leave their partition. The cost of a range counts a link as external if it spans half a partition, and took a partition's width from the ids that one worker's rows cover.
For sorted input that is a 128th of them. Named rows are scattered and cover all, so the width was 128 times too large.

With the right width, in a slice of 273M links cut into 2,048 partitions on one worker, the 16 adjacent partitions with the most external links get 0.67 of the mean's links, where they got 0.82. By the model's own costs they then have 1.17 times the mean, for 1.33.
That the straggler owned this site is inferred from its bytes, and the change has not run on a cluster.

## Not built

| Option | Why not |
|---|---|
| Ranges from samples of names, before the rows are numbered | It would make pieces exact, which trimming now does, and save a step of 0.5 s |
| Pushing rows to their owners while they are numbered, or drafting while they arrive | The workers' cores were 85% busy or stolen while they built partitions, since the network runs on them. Overlap would gain the rest at most |
| Laying out straight from the fetched pieces | It saves one encoding and one decoding, about 5 ns a link. But the store and a later owner need a partition's merged rows, and the draft's threads need to start anywhere in them |
| Blocks made of small self-contained ones, with an index | Each small block would repeat its site's menu, and the format would change |
| One merge for a whole worker | Its tasks could be neither stolen nor run twice |
| Fewer bits for each target | By estimate a fifth of the bytes, which is 6 ns a link on those machines, less what the coding costs |

*Wrong guesses.* That layout and keys were idle for want of threads: they waited for the owner of the largest site. That decoding in pieces was free for all rows: shuffled numbers merged 8% more slowly, so a block of short rows is still decoded whole.

## What is left

- Fifteen seconds passed before that run's scan, where two were wanted: 2 for joining, 1 for the listing, 4.5 for the first step, in which workers connect to each other, 3.6 for planning, 2.2 for the sample of names and 1.1 for dealing tasks. They run one after another.
- Six steps that do almost nothing took 0.25 to 0.9 s each.
- A worker of one thread still computes nothing while it fetches.
- Shuffled numbers still leave a run for every 2M links, in blocks of 512.
- One thread numbers a partition's vertices, which takes 0.4 s of the 1.5 for an adopted one.
