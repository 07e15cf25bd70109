# Gathering neighbours, and vectors along edges

## The problem

The only fast graph operation was `sendAlong` of one number under a merge. Label propagation needs every neighbour's label, HITS sends against
the edges, HyperBall and topic-sensitive PageRank send vectors, and the clustering coefficient needs the neighbours' own lists of neighbours.
The loops of `sendAlong` carry the main job, and could not be made slower.

## What was chosen

Everything is a library on the public API. The engine and the edge layout did not change, so recovery needed no new code. Only the chosen
design was built in each case: the others were rejected by reasoning, not by measurement.

**Gathering and sending against edges pull.** Each partition numbers its distinct targets once, in a derived index, and fetches their values
in each round. The alternatives:

- A second load with source and target swapped would run at the speed of `sendAlong`. But each load cuts its own ranges, so the two graphs
  could not share a table on their vertices.
- Pushing values to mirrors, as GraphX does, would send no keys. Through an object table those messages would be saved in every
  checkpoint, and anything else needs a new exchange in the engine.

**A vector is one table for each element.** Exact sums, hub mirroring and relays then apply unchanged. The edges are read once for each
element, where a layout by rows would read them once. HyperBall does the same with longs of eight registers each. Once fewer than an eighth of those
change in a round, only the changed ones are sent, as updates. That threshold comes from the table of costs, and was not tuned.

**Triangles are found from their lowest vertex**, in the order of degrees. The usual loop marks one vertex's list and scans those of its neighbours,
which here would have to be held or fetched many times. The job marks each fetched list instead, and scans the local lists that hold its vertex. So a partition fetches each
list once and does not keep it.

Two definitions were open. An unreachable vertex has depth 9223372036854775807, as in Graphalytics, and not `Infinity` as in `paths`: the
column stays an integer. Graphalytics' graphs are simple. In `cdlp` repeated edges and self-loops count, as they do in PageRank; in `lcc` they do not,
so that a coefficient is at most 1.

## Measurements

`bench/graph/against-plain`: whole processes, 4 workers of 4 threads on 16 cores, with checkpoints and TLS. Each figure is **one run on a busy
machine** (load 20 to 55 on 32 cores), so the ratios are rough. The plain loops index arrays by id and so number nothing. Every value
agreed with theirs to a relative or absolute 1e-9.

| Job | Graph | Plain loop, s | Job, s | Of which rounds, s | Times as fast |
|---|---|--:|--:|--:|--:|
| `harmonic` | web, 100M | 70.0 | 15.0 | 9.6 | 4.7 |
| `harmonic` | web, 30M | 15.3 | 9.4 | 4.3 | 1.6 |
| 16 topics | web, 30M | 42.4 | 12.5 | 6.3 | 3.4 |
| `cdlp` | web, 100M | 32.5 | 15.9 | 9.9 | 2.0 |
| `cdlp` | web, 30M | 9.6 | 8.6 | 3.7 | 1.1 |
| `cdlp` | R-MAT, 20M | 6.8 | 8.8 | 3.8 | 0.8 |
| HITS | web, 100M | 22.3 | 21.2 | 13.3 | 1.1 |
| HITS | web, 30M | 5.5 | 10.1 | 4.6 | 0.5 |
| `lcc` | R-MAT, 20M | 23.6 | 16.0 | 12.2 | 1.5 |
| `lcc` | web, 100M | 21.8 | 24.7 | 18.5 | 0.9 |
| `lcc` | web, 30M | 4.9 | 12.5 | 8.1 | 0.4 |
| `bfs` | web, 100M | 5.7 | 6.2 | 1.4 | 0.9 |
| `bfs` | web, 30M | 3.8 | 6.1 | 1.1 | 0.6 |

The goal was 4 times as fast as a loop that takes 30 s or more. **Only `harmonic` reached it.** The loops for `bfs`, `lcc` and HITS
took less than 30 s on these inputs, and nothing suggests that `lcc` or HITS would reach it on larger ones.

On web with 10M edges, `cdlp` took 5.8 s and GraphX's own label propagation 107 s (`bench/spark/run cdlp`, 16 cores, a heap of 8 GB, one run each).
GraphX's labels were not compared, because it breaks ties differently.

## What is left

The jobs that push are the fast ones, and those that pull are slow. The guess had been that a fetch of sorted, distinct keys would cost little
beside the arithmetic. In fact a round of `cdlp` costs about 60 ns an edge, against 15 for the plain loop. Profiles of `cdlp` and `lcc` are flat: no method
has more than 14% of the samples, and building the index makes the first round four times as long as the others.

The likely remedy is to let a second load take the first one's ranges. Sending against edges would then be a `sendAlong` on the reversed graph.
For gathering, owners could remember which keys each partition wants, and push only the values.
