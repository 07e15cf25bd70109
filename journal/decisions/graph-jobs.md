# Gathering neighbours, and vectors along edges

Date: 2027-01-05. Status: standing.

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

The goal was 4 times as fast as a good plain loop on one thread that takes 30 s or more. `bench/against-plain --seed 721` timed whole processes at b155c5ec on
a quiet AMD EPYC VM, with each job on 16 cores as 4 workers of 4 threads, with checkpoints and TLS. Each figure is **one run**. Every answer agreed with
the loop's: exactly for words and the block product, and otherwise to 1e-9.

**The method had a flaw that favours the jobs.** The eleven loops ran side by side, and slowed each other. Run alone afterwards on another such VM, the loop for `bfs` took 25.2 s instead
of 31.8, and the one for HITS 61.8 instead of 87.4. The last column uses those two times, and divides each of the other loops' times by 1.41, the greater of the two slowdowns.
It is an estimate. The script now runs one loop at a time, and has not been run at full size since.

| Job | Input | Plain loop, s | Job, s | Of which rounds, s | Ratio | Corrected |
|---|---|--:|--:|--:|--:|--:|
| `harmonic` | web, 100M | 101.3 | 12.6 | 8.6 | 8.1 | 5.7 |
| `cdlp` | web, 200M | 110.1 | 14.3 | 8.9 | 7.7 | 5.5 |
| Inverted index | 100M words | 82.4 | 11.2 | 6.2 | 7.4 | 5.2 |
| Block product | Side 8,192 | 79.0 | 10.8 | 8.6 | 7.3 | 5.2 |
| `bfs` | web, 200M | 31.8 | 4.9 | 1.5 | 6.5 | 5.1 |
| 16 topics | web, 40M | 73.3 | 10.7 | 6.5 | 6.9 | 4.9 |
| `wordcount` | 400M words | 71.9 | 10.5 | 8.1 | 6.8 | 4.9 |
| HITS | web, 200M | 87.4 | 14.2 | 8.5 | 6.2 | 4.3 |
| `lcc` | R-MAT, 40M | 84.7 | 14.6 | 11.8 | 5.8 | 4.1 |
| `lcc` | web, 200M | 67.8 | 23.7 | 19.5 | **2.9** | **2.0** |
| Logistic regression | 300 batches of 1M | 67.8 | 45.1 | 43.4 | **1.5** | **1.1** |

**`lcc` on web graphs and logistic regression miss the goal.** The others appear to meet it, but the margins are small and may depend on the machine. Earlier single runs on a busy machine, before 19b0074a, gave
much less: on web with 100M edges, 4.7 for `harmonic`, 2.0 for `cdlp`, 1.1 for HITS and 0.9 for `bfs` and `lcc`; 3.4 for 16 topics, 3.7 for the block product and 0.9 for the regression.
Part of the difference is that the jobs had to share their cores there. But the loops were also faster there for each edge: 5.7 s for `bfs` and 22.3 s for HITS, on half the edges. We have not found out why.

| Against Spark on 16 cores, one run each, with its start-up | Spark, s | Tessera, s | Ratio | Goal |
|---|--:|--:|--:|--:|
| `wordcount` of 400M words, against Spark SQL | 26.8 | 8.9 | 3.0 | 3 |
| `cdlp` on web with 10M edges, against GraphX | 65.4 | 3.3 | 19.9 | 3 |

The same `wordcount` took 10.5 s in the first table, which would be 2.6, so that goal is not safely met. The counts were the same as Spark's. GraphX's labels were
not compared, because it breaks ties differently.

## What is left

The guess had been that a fetch of sorted, distinct keys would cost little beside the arithmetic. In fact a round of `cdlp` cost about 60 ns an edge. Since 19b0074a
a partition reads its own vertices without fetching them, and looks up values for 1,024 edges at a time, so that cache misses overlap. A round now costs about 30 ns an edge.
Building the index still takes as long as four rounds.

- **Gathering.** A fetch sends 17 bytes a key in every round. Owners could remember which keys each partition wants, and push only the values.
- **Sending against edges.** If a second load could take the first one's ranges, this would be a `sendAlong` on the reversed graph.
- **`lcc`** uses seven times the loop's processor time on web with 60M edges. The largest parts are the JIT compiler (19%), numbering ids in a hash map (10%) and garbage collection (7%).
- **Logistic regression** spends under a fifth of its time on arithmetic. Each partition fetches and updates a key for every few features that it adds up. One copy of the weights for
  each worker, instead of each partition, is the next thing to try.
