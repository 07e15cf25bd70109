# Messages and built graphs

Date: 2027-01-08. Status: standing.

## The problem

Eight jobs were written from the manual alone. A graph could only come from files, so Louvain needed its own numbering and adjacency, and deduplication its own components.
A message had to be an object update, at 0.8 us, in a hash table that cannot spill. A vertex's edges came in an order that differed between runs, so a random walk first copied and sorted the graph.

## The choices

Only the rows marked *measured* were built both ways.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| What is a mailbox? | A kind of table. It has the shuffle's exactly-once delivery, and checkpoints, restores and moves need nothing new | Results of stages, as in the load. They are recomputed from their lineage, and a kernel's sends have none |
| Which order? | By key and then by value | By sender and sequence, which depends on the partitions |
| When is it sorted? | When a kernel reads it. The receiver only appends bytes, and a checkpoint writes those | At the barrier. A mailbox that collects over many rounds would need merging in each |
| How is it saved? | A lasting chain, in segments of at most 8 MB | One segment for each checkpoint, as other tables have. A restore holds a segment in memory |
| What makes added edges durable? | They are messages | Saving the built partitions. That is a second kind of saved input, and a second restore before the load |
| When is a graph built? | When the program says so | After any round that added an edge. A round that happened to add none would leave the old graph in place |
| Where are its ranges recorded? | In the program's history, also across the steps that a loop forgets | With the job's first load, which is not in step with checkpoints |
| How are tables on its vertices restored, when the vertices come from other tables? | Their segments wait in memory until the replay has said which build to load | Two restores, with the replay between them. A lost file could then turn up after the leader was told that all was restored |
| When are edges sorted? | In every load that follows edges | On first access by position. That would hold them twice, and `forEachEdge` would still have no fixed order |

A build makes a new `RoundRunner` over the same partitions, as a new epoch does. That is why it drops derived values.

## Making messages cheaper

Sorting was over half of a message's cost. On one core of a busy machine:

| ns a key | 256 keys | 4,096 | 65,536 |
|---|--:|--:|--:|
| One digit with about as many values as keys, then insertion | 12.0 | 12.8 | 15.7 |
| `Arrays.sort` | 7.2 | 10.6 | 13.4 |
| Two smaller digits, then insertion: chosen, here as a bare prototype | 5.5 | 5.1 | 6.0 |

Each packed run already has its columns' bounds, so the columns are joined into as few longs as those allow, and two ids sort as one. With a first pass straight from the spool, that halved the sorting in a Leiden job, from 10 to 5 processor seconds; that run also had one iteration fewer.

The aims were 20 to 30 ns a message and 40 an edge, and both are missed. With random keys, a message takes 70 to 90 ns of a core on two workers of two threads, and 126 to 143 on four of four, idle time included. An edge takes 240 to 390.
Sorting and storing each vertex's edges takes 2.0 of the 25 processor seconds of `components` on 40M links, of which 0.9 is the sort itself.

## What went wrong

- The load adds an undirected graph's reverse edges itself, and the builder had added them too, so that they could be merged. Every edge was there twice.
- A checkpoint that a fault cuts short never unpins its snapshots. Other tables leave that to the collector, but a mailbox's file would have stayed until the job ended.
- A checkpoint can be taken again right after a restore, if it has lost a file. Segments that wait for their keys must be saved again then. 600 seeds that favour lost copies never got there, so `ServedBuiltGraphTest` holds the replay back and loses every file.

## What is left

- An edge is shuffled twice: by hash to be merged, and by range in the load. Ranges from a sample that senders keep would save the second shuffle and the load's merge, which is most of what an edge costs.
- A planned move prepares nothing for a built graph, and is not weighed by its size.
- A built graph gets at most 60% of the heap for its layout, less what other graphs hold. Nothing divides the heap among graphs exactly, and `plan` does not count mailboxes or built graphs.
- Messages have a fixed width. `dedup` cuts text ids into pieces.
