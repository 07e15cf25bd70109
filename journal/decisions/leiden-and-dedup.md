# Leiden and deduplication, with the same result on any cluster

Date: 2027-01-08. Status: standing.

## The problem

These are the two jobs that the users of peers ask for most. The usual distributed forms of both depend on the partitions. Louvain lets each partition see its own moves at once, and deduplication pairs a bucket's documents in the order of their arrival.
Tessera's partitions differ between clusters, and its results may not.

## Leiden

**Vertices take turns.** A sweep is eight rounds, and a hash of a vertex's id picks its round, as in Mt-KaHyPar's deterministic Louvain. Weights are scaled to whole numbers, so sums are exact in any order.
In refinement a vertex never joins a neighbour that is alone and has the same turn, since that one may be leaving. So groups are connected, and the result is the last level's groups.

**Each round fetches what it needs.** We did not build two other ways. An index of each partition's remote neighbours saves little when ids have no locality, because each partition then neighbours nearly every vertex.
A copy of all labels on every worker would be fastest on one machine, but then no worker could have less memory than all vertices take.

Processor seconds for 40M `web` links, on four cores of a machine whose load average was 20 to 60. They are single runs, and good to perhaps 20%. A plain loop took 20.

| After | Seconds |
|---|--:|
| The first version | 264 |
| Reading a partition's own keys directly, listing each turn's vertices, and ending the iterations when no vertex gains | 195 |
| Finishing small levels on one thread, a faster sort, a tight loop for answering fetches, and the start-up cache | 153 |
| Batches of 200,000 edges in place of 32,768, since each costs a request to every worker | 125 |
| Visiting a vertex only once its neighbours' moves have used up its margin. The moves are the same, and their rounds took 14 s in place of 17 | 125 |

| Modularity | igraph 1.0, two iterations | First version | Now, with at most two iterations |
|---|--:|--:|--:|
| `web`, 3M links | 0.7387 | 0.7387 | |
| `crawl`, 3M | 0.7580 | 0.7580 | |
| `rmat`, 3M | 0.0952 to 0.0964 | 0.0959 | 0.0949 to 0.0957 |
| Grid of 300 by 300 | 0.9574 | 0.9566 | |
| Preferential attachment, 500K | 0.289 to 0.294 | 0.2935 | 0.2924 |
| LFR, 100K vertices, mixing 0.6 | 0.3671 | 0.3708 | |

What went wrong:

- At a resolution of 0.3, a planted graph of 3,000 vertices came out 1.2% below igraph. We blamed the few large vertices that move at once, but a sequential run in random order with random refinement was 1.0% below too.
  Letting a vertex leave for an empty community won back 0.4% there. One thread now finishes all levels of up to 2M edges, and that graph is within 1%.
- The margins were first kept in a table that merges by maximum, so no vertex was ever woken. The job was faster, all tests passed, and graphs with strong communities lost nothing. Preferential attachment lost 3.6%. The tests now have a graph without planted communities.
- At 200M `web` links the top levels were too dense for one thread, with 3,250 communities and millions of edges. Many joined the same small community in one turn, were then worse off than alone, and hopped on for ever: 24 levels, 3,500 rounds and 128 s on 16 cores.
  No smaller input had shown more than a trace of it. Now such a vertex may go back to its own id as a label, which took 11 levels, under 400 rounds and 95 s on four cores, for the same modularity.
- `rmat` was up to 0.9% below igraph's mean, so a third iteration runs if the second added 0.5%.

## Deduplication

Bands alone join far too much: with 16 bands of 8, Spark's groups had a precision of 0.71 on 100,000 generated documents. So each candidate pair also compares one byte of each of its 128 minima, which gave 0.96, for a recall of 0.97 in place of 0.998.

A document's number depends on which partition read it. A bucket is therefore ordered by a hash of each document's minima, and documents that tie are interchangeable. A hash of the id would not do as its number: among a billion, two collide in one run of 37.
A bucket of n documents proposes under 2n + 28 pairs, so boilerplate cannot make the job quadratic.

With `--memory 256m`, 2M documents and 810 MB of messages gave the same output as with ample memory, in about the same time.

## What is left

The aims were three times a plain loop's processor time, and twice the speed of the best peer on 16 cores. [The figures](../../docs/performance.md#communities-duplicates-cores-and-walks) were taken before vertices could go back to their own ids.

- `dedup` is seven times as fast as Spark, and takes 3.1 times the loop's processor time at 10M documents, but ten times at 1M.
- `leiden` misses both at 20M links. It is slower than NetworKit, and takes nine to eleven times the loop's processor time. On one worker, and without checkpoints, the same `web` graph took 59 s in place of 146, so the cost lies mostly in four compilers and in the fetches between workers. Labels copied to every worker, while they fit, are the next thing to try.
- On `rmat` at 20M links it is 1.2% below NetworKit and 1% above the plain loop. igraph had not finished when it was stopped.
- `kcore` is level with NetworKit. It is an example, and takes three barriers for each value of k, about 50 ms in all there.
- Peak memory was not measured at ten times the size, and `kcore` and `walks` were stopped there before they had finished.
