# Numbering names by fingerprints: a path not taken

Date: 2027-01-10. Status: standing. The code is in [`prototypes/fingerprints`](../prototypes/fingerprints/Rank.java), which says how to run it.

## The problem

Most of the main job is the load of its URLs, and most of that is sorting, compressing, sending and merging names. PageRank needs neither their order nor, until its output, their text.

## The prototype

1. The scan turns each name into a keyed fingerprint of 96 bits. A cache drops repeats.
2. A chunk sends its fingerprints to their site's partition, whose directory numbers them as they arrive. A pilot spreads large sites over several partitions.
3. The first chunk to mention a name compresses it, once, into a finished Parquet page. Others discard it.
4. That chunk's rows go straight to their site's partition, which lays them out in one pass.
5. The output copies the pages, and adds the ranks.

One JVM plays all workers. Its times include serialising, checksums, encryption, a recovery log and checkpoints. It lacks sockets, the controller, recovery, spilling and bad records, which by estimate would add 45 ns a link when warm and 100 when cold.

## Figures

The whole job on 250M links, against 8e82dd9b, on two workers of four threads on a busy Xeon. Every rank had the same bits.

| Input | 8e82dd9b: seconds; processor seconds | Prototype | Ratios of the medians |
|---|---|---|--:|
| `sites` | 21.8, 21.1, 22.0; 156, 151, 157 | 14.3, 12.5, 12.8; 101, 86, 87 | 1.70; 1.79 |
| A second shape of graph | 24.2, 24.5, 23.7; 174, 176, 169 | 16.5, 15.5, 15.4; 116, 110, 109 | 1.56; 1.58 |
| A slice of `sites` with 140B links | 27.5, 26.6, 29.0; 199, 191, 207 | 15.0, 14.3, 16.9; 101, 93, 112 | 1.83; 1.98 |

The slice flatters it, since it outputs 0.24 names a link where a whole crawl outputs 0.09. DuckDB with SciPy took 47 and 51 s on `sites`.

| Processor ns a link, `sites` | 8e82dd9b | Prototype | Floor, estimated |
|---|--:|--:|--:|
| Start | 28 | 5 | 0 |
| Scan | 283 | 236 | 165 |
| Merge | 82 | 0 | 0 |
| Rows and layout | 94 | 39 | 17 |
| Rounds | 63 | 57 | 30 |
| Output | 73 | 11 | 8 |

Fingerprints through the Vector API gained nothing. A cache that fits the second level sent 80% more requests on the second shape.

## Why it was not taken

- **It is not exact.** An ideal hash would merge two of 12B URLs in under one job in a billion, but the manual promises never, and this hash is unreviewed.
- **Ids lose their order.** Components, communities, ties, saved and kept graphs and changes all need it. So this would be a second numbering of perhaps 4,000 lines, and would replace nothing.
- **Tasks stop being repeatable alone,** since their ids depend on the order in which requests arrive. Recovery was not prototyped.
- **A directory takes 2 to 4 GB a worker at the target, and cannot spill.** The largest of 128 partitions had 1.8 to 2.5 times the mean.

Two of its ideas keep every guarantee, and were built: [names travel during the scan](forwarding.md), and [the output copies the dictionary's pages](names-as-pages.md).
