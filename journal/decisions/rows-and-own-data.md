# Rows, and a partition's own data

Date: 2027-01-08. Status: standing.

**The problem.** Of eight jobs written from the manual, seven used 5 to 21 times the processor time of a plain loop. A row of 128 cost 3 to 6 us, an edge of 64 floats 244 ns, and an own value a search.
The aims were 0.3 us, 25 ns and 2 ns, and examples within three times a loop's processor time. **The features are there, and all those aims are missed** but for pushes of rows that repeat.

All figures are single runs of 2 workers of 2 threads, on four cores of a busy VM. `bench/tables/RowOps.java` and `bench/against-plain` repeat them.

| Processor time | |
|---|--:|
| `push`, `pull` of 128 floats, among 30,000 keys | 303, 417 ns |
| The same among 1,000,000 keys | 1,200 to 1,500, 800 to 1,250 ns |
| An edge of 64 floats, on 50M `web` links, all work of a round included | 80 to 110 ns. The plain loop takes about 42 |
| An edge of 8 exact sums, on 100M `sites` links | 14 ns |
| An own value, if one in 1,000 changes; if all do | 6.5 to 9; 11 to 13 ns |
| `MatrixFactorisation`, all processes; its loop | 102 s; 26.8. With 4 partitions, 105; 31.9 |
| `FeaturePropagation`, all processes; its loop | 102 s; 22.5 |

The examples' answers are within 2e-8 and 8e-6 of their loops'. The factorisation's own arithmetic is 48% of its rounds, which is already 1.6 times the loop: each partition has its own cold copy of the rows.
Propagation spends about 20 s on loading, 17 s more than usual in its first two rounds (new pages, a checkpoint, and the Vector API before it is compiled), and half of a warm round waiting for rows.
A line from memory costs 10 ns here, and a row of 64 floats is four, so the loop misses 25 ns too.

## Choices

| Question | Chosen | Instead of |
|---|---|---|
| How floats and ints are held | Two in a long, so partitions, checkpoints, moves and the shuffle are those of every table of numbers. An exact sum of floats takes a long each | Partitions of their own, with a second chain of segments and a second undo |
| Adding rows | The Vector API, in executors whose jar mentions `FloatRows` or `IntRows`: 5 to 13 ns for 64 floats | Scalar code: 65 ns on pairs, 39 on a flat array of floats, and 22 with an array for each row. The compiler does not vectorise two places in arrays of one type |
| Rows along edges | The layout of `sendAlong`, with its shared lists, but no bins. Edges are sorted by a window of targets in each round | An index of its own, as `Neighbours` has, which combines only within a partition and must be built after each fault |
| Own values | A copy, whose changes become puts | Changing the frozen array, which other workers read during the round. The copy, the comparison and the commit are why 2 ns is missed |
| State | A table with one version, encoded when a snapshot is pinned | An object that is put in every round |

## What failed

- Loading all sources of a few thousand targets first: they did not stay in the cache. For 256 edges at a time it seemed to help rows of 8 (480 ms a round, then 360, in different runs), and did nothing for 64 floats.
- Counting room for sending for every table of rows on vertices refused jobs with vectors that used to fit. Jobs that send vectors now reserve that room.

## What is left

- A push of a row that is mostly zeros travels whole, which matters for topic models.
- Rows in dense tables are not aligned to cache lines, and there is no `sendChanges` for rows.
- A state is encoded on one thread, while the next round waits.
