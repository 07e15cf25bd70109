# The edge layout in files, and rounds that leave out pages without links

Date: 2027-01-05. Status: standing.

**The problem.** The [layout](edge-layout.md) had to fit in the heap, and so did its bins. A crawl-like graph of 40B links failed on 100 machines
with no fault, because more of its links left their partition than the generator's do. And every round sent ranks to pages without links,
which take 5 to 45% of a crawl's links, although nothing reads those ranks until the output.

## What was built

The loops of a round are as they were. What they read is now blocks of a checksummed local file, and a block may stay on the heap.
`MemoryBudget` divides what the vertices and their tables leave: first to the sources' values, then to bins, and last to blocks.
After a death a survivor moves blocks to the disk before it builds anything.

| What grew with the graph | Now |
|---|---|
| Rows, slots, targets, weights, keys, routing tables and the CSR form | Blocks. CSR blocks have 2,048 edges, and a partition caches 128 that came from the disk |
| Edges on their way into the layout | Read twice as sorted rows. External ones wait in a temporary file, and at most 768K are sorted at once |
| Bins, one set for each table | One set for the worker. Target blocks take turns if it is too small |
| The sources' values, kept only for several passes | Always kept, 8 bytes each, or written to a file in each round if there is no room |
| Totals that wait to be merged | Merged whenever there is one for every second vertex |

**Files are written once.** A partition learns of some vertices only from other workers' keys, and the old builder then rewrote each row's number.
Now rows are summed into a small array, and a separate block, written after the keys have arrived, says which vertex each row is. That takes 4 bytes a row.
It also removed the path for rows that lie far apart, and the table is locked only while those sums are added. The alternative was to build the
internal edges after the exchange of keys, which keeps the rows on disk for longer and looks up every edge's target in a table of the whole partition. It was not built.

**Pages without links.** `sendAlong` takes a `Scope`. Edges to sinks are kept in blocks of their own, and a round among sources never reads them.
A partition knows its own sources from a first pass over its rows. For other partitions' vertices, the owners reply to each block of keys with a bitmap, and target
blocks are made only after that. The plan had been a table keyed by the sources. But PageRank would then hold a second table for its last round, and
an empty entry of a dense table already takes one bit in a checkpoint. So the table is still keyed by all vertices.

PageRank's dangling rank is now 1 less what was sent along links. That changed the lowest bits once: on 100M `web` links no rank moved by more than
1.1e-10 of itself. With `--tolerance` all rounds include all pages, since the change that it tests is that of all pages.

## Measurements

All on 16 cores of a quiet AMD EPYC machine, with TLS, 30 rounds and a checkpoint every five. Figures are seconds, and medians of three runs in turn.

| 400M links | All rounds | Job | Kept |
|---|--:|--:|---|
| `crawl` with 38% of links to pages without links, 16 workers of one thread: all pages in every round | 10.9 | 19.8 | |
| The same, leaving them out | 8.0 | 16.3 | Yes |
| The same, and summing internal edges in the kernel | 7.8 | 15.8 | Yes |
| `crawl` with 7% of links to them (24% of pages): all pages | 11.4 | 19.8 | |
| The same, leaving them out | 9.7 | 18.3 | Yes |
| `web`, four workers of four threads: the old layout (ab46c19e) | 4.4 | 8.6 | |
| Far totals first, and internal edges while they travel (55a9a84f) | 4.3 | 9.6 | No |
| Internal edges in the kernel (b90a9d45) | 4.0 | 8.8 | Yes |
| As 55a9a84f, with every block read from the page cache | 5.0 | 10.1 | No |

Reading every block from a file made rounds 16% longer, so blocks stay on the heap while they fit. With 38% of links left out, a round of 100M links
on four workers sent 19 MB instead of 32, and a checkpoint took 23 MB instead of 36.

*Wrong guess: that sending first would hide the network.* Between processes on one machine it gained nothing, and reading the values a second time cost more.
These runs cannot show what a slow network would make of it.

One worker of four threads, single runs. Each pair wrote identical output.

| | Ample memory: job; median round | `--memory 1500m` |
|---|--:|--:|
| 500M `web` links | 18.4; 0.24 | 22.0; 0.38 |
| 200M, shuffled, with hashed ids | 33.2; 0.21 | 38.3; 0.22 |

*Wrong guess: that a quarter of the heap is reserve enough.* The first of those ran out of heap while four threads wrote Parquet, because the bins
and a checkpoint's pooled buffers were still held. Bins and values are now softly reachable between rounds.

*Wrong guess: that an aggregate is cheap.* Adding each source's rank to one took a third of the kernel's time. `sendAlong` adds up what it sends anyway, to check the
sum's bound, and now reports that.

## Left undone

- The rounds of `paths`, `bfs`, `components` and `lcc` take as long as before, but small loads take 0.2 to 0.8 s longer, from the files to the layout.
- Blocks are not read ahead, and nothing keeps them out of the page cache. A cold disk has not been timed.
- The index of `Neighbours` takes 4 bytes an edge on the heap.
