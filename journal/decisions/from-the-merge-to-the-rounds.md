# From the merge of names to the first round

Date: 2027-01-10. Status: standing.

**The problem.** At the target (8bd404e9), 80 s passed from the end of the merge to the first round, in six steps, of which a median worker needed 43 ([the table](../measurements/the-target-at-c3728c66.md)).
Two runs on 24 such VMs with the target's share, *b* (9179f68c) and *c* (18dae286), logged each worker's counts and times. They took 81 and 51 s here. Of the changes below, *c* had the heap and the outline, but its hosts were also less busy.

## The floor

For a worker with 1.09B links, whose link carries 100 to 130 MB/s. Processor seconds are those of the target's run, with the kernel's.

| Step | Processor s, before | Bytes each way | Floor, s | What bounds it |
|---|--:|--:|--:|---|
| Numbering rows | 38 | 0.5 GB | 8 | Four cores, with the cheaper merge |
| Building partitions and drafting them | 47 and 25 | 1.5 GB | 17 | Four cores. The link needs 12 to 15 s of that |
| Keys, replies and tables | 9 | 0.07 GB | 3 | Four cores |

So 28 s on machines that are alike. **They are not alike, and that is most of the rest.** All but the first step is tied to the owner, and ends with the slowest host.

## What the workers' logs showed

- **The last worker had a slow host, and no more work.** In *b* it had 1.02 times the median's edges and keys, and took 2.7 times as long to draft them. It had read at 85% of the median speed, and numbered rows at 46%. The owners of the largest sites, with twice the external edges, were among the first.
- **Threads waited for 40 to 70% of the building,** since a task fetched only once it ran.
- **The numbering's tail was made by stealing.** In *c* half of the workers had finished after 11 s, and the last after 19. Thieves came to one slow worker after 9 s, and all then waited for their tasks' rows at its link.
- **The layout waited for the disk in its first pass,** which read all rows to learn their sources and degrees: 1.1 s for 0.8 GB.
- **Making tables** was one thread allocating and filling 1.5 GB of fresh pages, beside a collection that had just shrunk the heap. Dense tables now get their arrays in the first round that writes them.
- **No step here holds the memory's peak.** In one worker's log of *c* the heap reached 8.1 GB in the scan, and grew no further in that job. In *b* a worker with 0.58 of a share was as full as the others. The collector keeps 40% of the heap free after each marking, so one that finds 7 GB, as in a draft, would take 11.7.

## What was built

| Change | What it gains by itself |
|---|---|
| **Shares by the mean speed of scan, merge and numbering** (`Shares.mean`), and not of the scan alone | By replay, see below: the slowest worker's building and layout take 42 s for 56 in *b*, and 26 for 31 in *c* |
| **The next tasks' input is fetched in the background** (`ReadAhead`). A turn at the link ends with its last request | Not timed alone. Where the link is the limit it gains nothing: at 25 MB/s a core, building took 3.4 s for 3.7 |
| **A worker drafts as soon as its own partitions are built,** in the same step, and goes on answering (`StageRunner.Sequel`) | By the logs, 1 s at most in *b* and *c*, where one worker was last in both. It gains where different workers are |
| **Early stealing** (`Backlog`). In its last three waves a worker first takes a task from a victim that would end later than it even then | In simulated time, with eight workers of which one takes 1.3 to 3.2 times as long, a stage of 12.7 s ends after 14.6 to 16.0 s, against 14.6 to 20.1. That leaves out the victim's link |
| **Long rows are merged by a heap, and decoded straight into place** (`HeapMerge`). They were copied three times | With 2,048 runs of 55 links a row, 6.5 ns a link for 9.5. Numbering eight runs takes 9 for 12. With 8 links a row, building is level (26) and numbering takes 21 for 24 |
| **An `Outline` beside long rows** is all that the first pass reads | It reads 5% of the bytes, and adds as many to what is stored and moved. In *c* the layout read 1.3 GB for 2.4 in *b*, and waited for the disk for 3% of its time for 7 |
| **A bucket of external edges is sorted once,** and keeps its ranks if it is in memory | The second sort was about 1.5 of a worker's processor seconds, by a profile. Not timed alone. For dense targets, which are counted, keeping ranks cost the 3 ns that it saved, so they are counted twice |

### Which speed foretells the most

Each worker's measured times were scaled to the share that each rule would have given it. That assumes that time follows the share. These are the slowest worker's seconds, for building and layout, and for the sum of 30 rounds.

| Speed from | *b* | *c* | Correlation with the layout's speed, *b* and *c* |
|---|--:|--:|--:|
| Even shares | 66, 54 | 39, 35 | |
| The scan, as before | 56, 46 | 31, 26 | 0.44, 0.72 |
| The merge | 57, 48 | 26, 26 | 0.47, 0.83 |
| The numbering | 43, 35 | 30, 30 | 0.64, 0.71 |
| The mean of those two | 40, 34 | 29, 30 | 0.62, 0.78 |
| **The mean of all three** | 42, 35 | 26, 26 | 0.63, 0.85 |

The mean of two was chosen on *b*, and *c* then showed it to be noisy. The mean of three was chosen on both, so no run has tested it. The largest share is then 1.1 times the mean.

### Together

`bench/churn/width` with `WORKERS=8 THREADS=4 MBITS=600 MEMORY=4g SLICES=192 FILES=256 PARTITIONS=128 ROUNDS=2`, seed 23, in turn on one machine of 32 cores. The new build (b942765d) has that day's other changes too, but not early stealing. All ranks had the same bits.
The host took much time from the first two pairs. Its workers are alike, and these steps are too short there to be timed for shares.

| Seconds | aa94e8a0 | b942765d |
|---|---|---|
| From the merge to the first round | 7.5, 7.1, 6.8 | 6.4, 8.4, 5.7 |
| The load of 300M `rmat` numbers | 7.1, 8.2, 6.6 | 8.4, 8.1, 6.9 |
| The load of 300M `crawl` numbers | 4.6, 5.4, 4.0 | 5.7, 5.4, 4.4 |

So numbers were up to 11% slower in the quiet pair. Profiles on a busy machine showed no loop that had grown, but for the kept ranks of `rmat`, which have gone since. It was not timed again.

### On 64 machines

One run of 10658680, with `--store` and the target's faults, of which none fell in these steps. It had shares by the mean of two stages, and no early stealing. Only 57 workers were left, so **the median one had 1.32B links,** a fifth more than at the target.

| Seconds until half and all had finished | The target, 8bd404e9, without a store | This run |
|---|--:|--:|
| Numbering rows | 14.5, 19.0 | 13.5, 18.1 |
| Building partitions and the layout | 25.3, 44.3 | 24, 33.7 |
| Keys | 2.1, 5.7 | 1.5, 2.4 |
| From the merge to the first round | 80 | 59 |

The goal was 40. Building took 13 s with cores 83% busy or stolen. A draft then took 7 to 18 s, beside the copying of its rows to the store.
In the numbering, threads still waited for a quarter of their time. Two slow workers were sending the rows of stolen tasks throughout, and every task needs numbers from them too.

## Not built

All by estimate.

| Option | Why not |
|---|---|
| Drafting each partition while later ones are fetched, or sending rows while they are numbered | It would save a usual worker 6 s of waiting for its link. But the step ends with a slow host, whose cores were 88% busy or stolen. And buckets, hubs and ranges would have to be chosen before their samples exist |
| Lengths in bits, for 15% fewer bytes in rows | 4 processor seconds, less 2 for the coding, and a second stored form |
| Drafting straight from the fetched pieces | 6 processor seconds, less a merge of the outlines. Threads could no longer share one partition |
| Stealing ranges while they are built, with spare partitions for the thieves | A laggard has begun or fetched half of its ranges before it is known. It would bring the barrier back |
| Smaller last tasks in the numbering | About what early stealing gains, for half as many pieces again |
| Another cost for external edges and keys | The counts are even already |

*Wrong guesses.* That the last workers of the keys and the layout owned the large sites. That looking up an id as each target is decoded would save a pass: the loop was then too long for its cache misses to overlap, and numbering took 12 ns for 11, so 512 are looked up at once.

## What is left

A host that turns slow after the ranges are cut still holds everyone up: its share costs it about 50 processor seconds, at half the speed. Only a draft that is a task, which another worker could run and send, would take that from it.
