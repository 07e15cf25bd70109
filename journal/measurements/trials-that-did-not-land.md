# Trials after 356f5e24 that did not land

Date: 2027-01-09. Status: measured on code that did not land.

These changes were made and timed on 5b1ea9a7 and the commits before it, which failed CI. Only their fixes of bugs were brought over, each with an entry in `bugs/`.
So "now" below means that code, and classes that it names may not exist. Each section continues the decision that it links to.

## [A night from Python: sets of seeds, frames and anchor text](../decisions/a-night-from-python.md)

### The disk is the limit

A published table's rows were held three times: as written, by bucket, and sorted. Segments are now sorted while the file is written, and the other two stages share one allowance of heap.
At 100M links on four busy cores, in single runs, the signals went from 14.2 to 8.7 s. Backlinks, which also keep prefetched names unboxed, went from 17.5 to 16.0.
Merging rows a band of targets at a time took eight sets from 11.3 to 10.1 s, which is still 4.6 times one set.

*The wrong guess* was that this would carry over. At 500M links on 16 quiet cores the night took **169 s, 2.4 times as fast as 0.1.0**, in one run: import 40, PageRank 5, eight sets 22, formulas 9, signals 53, hosts 6, backlinks 33.
All copies went to one disk, whose free space fell from 63 GB to 21, by about 0.5 GB a second while it published. So the bytes seem to decide, and not the processor.
Free space then fell to 9 GB during the parts, which were stopped after 70 s. A full disk may explain their earlier time limits, since a job then waited for 30 minutes or more.

- That table would cost each lookup a second read, and `PublishedInput` its consecutive partitions.
- Rows of sets are cleared and held for every vertex, though only sources need them before the last round.

## [What one lost worker costs](../decisions/cost-of-a-loss.md)

### Notices that became recoveries

A hand-over shared the leaver's core with rounds and with its starting replacement. The checkpoint came only afterwards, and a warning of T/10 often ran out first.
Rounds now wait up to 5 s after a notice, and the barrier is saved beside the hand-over. A wait of 2 s was tried once: it ran out, and cost a second checkpoint.

Eight workers shared four cores of a busy machine, with untrained packages and 420M `crawl` numbers. T was 45 to 51 s. These are single runs of `term-T/4`, with the same bits. The builds ran in turn for seeds 2 and 3, and also differ in other commits.

| Seed | Before | Recoveries | After | Recoveries |
|--:|--:|--:|--:|--:|
| 1 | 1.23 T | 0 | 1.24 T | 0 |
| 2 | 1.82 T | 3 | 1.52 T | 0 |
| 3 | 1.97 T | 4 | 1.56 T | 2 |

The two that remain came from notices during the layout and during the first round.

A kill every T/4 took 1.86 T there, and nothing was changed for it. Each of four kills in the rounds cost:

| | Seconds |
|---|--:|
| Beginning the epoch, with a cold replacement | 0.6 to 1.0 |
| Reading lost splits, until there were spare copies | 2.4 to 2.5 |
| Building or fetching rows | 0.5 to 0.7 |
| The layout and its keys. The same young worker was last every time | 1.7 to 3.0 |
| Restoring | 0.3 to 0.8 |
| The first round, where others take 0.4 to 0.5 | 1.4 to 1.9 |
| Repeated rounds | Up to five |

On 496 machines two workers were named slow during a move's set-up, and left out before they had handed anything over. The move took 22 s.
A reload now bears with a slow processor for half as long as the owners' part of the first load took. That has no test of its own, and has not run there.

- **Untried leads from the table above.** A recovery could begin without a replacement that gets no partition. Once survivors have 1.25 shares, all lost partitions go to the few young workers. The checkpoint's repair runs beside the first round.

## [Formulas, compiled onto `sendAlong`](../decisions/formulas.md)

The last of these was built first, and is in 356f5e24. [The second replaced it](#a-column-at-a-time).

### A column at a time

Each job's new classes made the shared loops call without inlining, and had to be compiled anew. `Batch` instead runs a plain loop for each node over 256 vertices.
`SinkSums` derives a linear sum over the sinks from what was sent. It subtracts two totals, so it is used only where no condition or function could magnify a rounding error.

At 100M links on four busy cores, the bundled job took 1.47 and 1.62 s. With `1 - sum(received)`, `iterate` went from 2.52 and 2.50 s to 2.22 and 1.96. Summing the sinks went from 5.58 and 4.58 s to 2.43 and 1.93.
That is 1.2 to 1.7 times the bundled job. At 500M links only the night's own ranking was timed: 4.9 s, beside 5.1 for that night's first PageRank.

## [Kept graphs](../decisions/kept-graphs.md)

A later run at 500M links gave 1.92, 1.72 and 1.78 s beyond the rounds, which meets the aim. It was stopped 10 s into `import --graph`, with 11 to 15 GB of its disk left.

**Full disks.** A writer was blamed for its holder's full disk, and the job then waited for 30 minutes, as for a store, or for ever while the leader added copies. The fault now names the holder, and either wait ends after 150 s. Failing at once would lose jobs to a disk that is full for a moment.
The simulator also found that the targets of a copy could overtake each other for ever at a damaged only copy. One that has begun again now overtakes nobody.

- `import --graph` left 927 MB where the first import of the same 100M links left 654, because a load with spare heap leaves its dictionary uncompressed. Buckets are now compressed as they are kept, which gives 741 and 639. The remaining difference is unexplained.

- An import holds all that it keeps in spare heap or a temporary file, and only then writes the copies. Its names are stored twice.

## [Leiden and deduplication, with the same result on any cluster](../decisions/leiden-and-dedup.md)

An independent check found three inputs on which distinct documents became one group: a text cut at its first space, a quoted line break in TSV, and a file without the text's column. Records for a graph tolerate all three, and released jobs rely on that, so `dedup` declares its records as prose.
We did not read all TSV as quoted: in a raw export, a text that starts with a quote would swallow the lines after it. A null text now matches nothing.

### Checks

`bench/built/quality.py` compares with the mean of three runs of igraph, of two iterations each. All communities were connected.

| Graph | Modularity | igraph |
|---|--:|--:|
| Planted, of uneven sizes | 0.5107 | 0.4927 |
| The same with weights | 0.6271 | 0.6226 |
| Grid | 0.9644 | 0.9643 |
| Cubic grid with weights | 0.9587 | 0.9583 |
| Preferential attachment | 0.2993 | 0.2945 |
| `rmat`, 1M links | 0.0900 | 0.0890 |
| The same with weights | 0.2679 | 0.2673 |
| `sites`, 1M links | 0.9100 | 0.9101 |

The scenario `kill_in_each_phase` killed 31 executors, and 12 workers with their disks. Each of the four jobs gave the lines of its run without faults.

### Speed at 100M links

Single runs from files to files on four cores of a busy machine, in seconds, with processor seconds in brackets. Tessera had two workers and no start-up cache.
That build also had three trial changes, each worth a tenth or less: `kcore` peeled the loaded graph, an undirected built edge was sent one way, and a walk's trail was a long shorter.

| Job | Tessera | Plain loop | NetworKit |
|---|--:|--:|--:|
| `leiden`, `web` | 61 (203) | 39 (41) | 76 (178) |
| `kcore`, `web` | 23 (81) | 16 (16) | 35 (42) |
| `walks`, `web` | 12 (43) | 6.3 (7) | |
| `dedup`, 2M documents | 15 (56) | 10 (11) | |

At a tenth of the links, the three graph jobs took 21 (68), 11 (37) and 8.7 (30). On workers of 256 MiB, `dedup` took 8.6 (31) for 200,000 documents, and 18 (65) for 2M, which are 1.3 GB, with the same output as in ample memory.

- In a profile of `leiden` at 20M `web` links, one executor's compilers were as busy as its kernels, and no method had 8% of the samples. So tuning loops will not meet the aim. On `rmat`, a fifth of the time builds twelve coarse graphs.
- `kcore` takes three barriers for each value of k, and scans all vertices in two of them.
- Peak memory was not measured. The graph jobs ran 100M links on two workers of 4,000 MiB, and 10M on two of 512. `leiden` refuses 10M on two of 400.

## [Built partitions as files](../decisions/partition-files.md)

- The store [now gets rows again](#rows-in-place-of-files), so a recovery from it lays them out.

## [Bypassing relays](../decisions/shortcuts.md)

Only rounds that send about 160 KiB a pair or more ask for shortcuts. Workers dial in the background, with a window that shrinks to nothing if dials go unanswered. The leader times one relayed round after 4, 16, 64 and so on, and at once after a round
that took twice as long, and keeps the quicker way. Those trials, the first two rounds and the light ones are relayed, so less than 48% is saved.

**Wrong guess: that 16 KiB a pair repays a shortcut.** On 496 one-core machines with 40B `crawl` links, a round with shortcuts took 4.78 s, against 3.86 for 05501d78 through relays, in single runs.
The kernel and the network's tunnel took 1.56 s for 43 MB, against 1.26 for 86. By arithmetic, each shortcut costs as much as relaying about 140 KB, and the trials were too noisy to see it.
The limit is now just above that, and has not been timed. So 40B links on 600 machines go through relays, and [their bytes](../decisions/changes-in-place-of-totals.md#bytes) fall by 23%, or 34% with a tolerance. That misses the aims of 30% and 60%.

## [Notice, and copies in a store](../decisions/store-copies.md)

### Rows in place of files

On 16 machines, copies to the store [doubled a round](an-eighth-of-the-target.md#the-same-again), and writing laid-out files for them held the load up for 9 s. The files existed only once the load had ended, so all their bytes went up beside the rounds.
The store now gets each partition's rows, which are smaller and go up during the layout. The price is that a recovery lays them out. The rows also stay on their worker, which can hand them over at once after a notice.

A batch job's checkpoints were copied without a pause if a copy took longer than their interval. The copy now rests six times as long as it took, less a second. The factor is a judgement from the aim of 15%, and makes the copy older on a slow store.

On eight workers that shared four cores, with 420M `crawl` numbers and a local directory, single runs took 46.8 s with a store and 48.8 without. Losing a quarter at round 18 took 54.1 s.
**Neither change has been timed over a network, where the problem was seen, and the rest has no test.**
