# Lending parts of an output

Date: 2027-01-10. Status: standing.

## The problem

At the target, 94% of the output was written after 50 s, and all of it after 132. Two workers had lost 60% of their processor time, and only an owner could write a partition.

## The design

A worker that has finished its own parts asks twelve neighbours for one. It fetches the partition's ids, degrees and dense values, packed as in a checkpoint, and runs the kernel on those. `Lender` has the states.

Rows that give no measurement were decided by argument.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| What moves? | The kernel, with a copy of what it reads | The kernel's unformatted lines. That suits any kernel, but every output would pay for holding them, and the slow owner would still compute |
| Where do the values come from? | The owner | The checkpoint's copies. They may not be durable yet, may be stripes, and hold no vertices. The names, which are four times as large, come from their holder anyway |
| Which kernels? | Those that are seen to need nothing else. Every other call goes through `KernelRun.requireOwner`, which drops a borrowed run and makes the owner's the one that counts | A declaration, which could be wrong, and which existing jobs lack |
| Who decides which run counts? | The owner, whose report alone names the files and has the aggregates | The driver, as in a load. It could not stop the owner's run from changing a table after a borrower's had been reported |
| When is a waiting part lent? | If its owner needs a second more than twice what a part takes the borrower | At once. A loan costs its owner about as many bytes as the part would, if it holds the names too |
| When is a running part copied? | If it is that late, and by its bytes so far the rest would take twice as long as a whole part takes the borrower | By its age alone. A worker at 40% would share its link with a copy of a part that is 80% done |
| What if the borrower is the slow one? | The owner, once idle, runs the part too | |

A borrower leaves a receipt as an owner does, so a lent part outlives both.

`Stragglers` stays, although it was expected to go. It needs no second worker, and serves kernels on hashed tables, records and vectors, which cannot be lent.

In the simulator, seeds from 47,000,000,000 run a kernel that is often slow, stamps all that it makes, sometimes needs its owner at its last vertex, and may swallow the refusal.
`OneRunOfAPartCounts` compares the stamps in the files with those in an aggregate and in tables. In 401 seeds, 1,356 borrowed parts counted and 341 were stale.


## Measured

`SLOW=0.2 bench/churn/width` lets two of 24 workers run for a fifth of the time, from the last round on. These are seconds for the output and any recovery in it, with 84.6M URLs on a quiet machine, in turn. All outputs had one hash.

| | efe77a3a | With lending and [pages](names-as-pages.md) |
|---|---|---|
| Even workers | 4.7, 5.4, 5.6 | 2.8, 2.5, 2.5 |
| Two slow ones | 18.0, 12.9, 13.5 | 8.2, 6.9, 6.3 |
| Parts lent then, of 384 | | 23, 15, 38 |

Lending was not timed by itself. In all runs of the old build, and two of the new, the health checks also ended the epoch, to leave slow workers out. In the new build that took 3 to 4 s, and the run without it was the fastest.

On 128 real workers of one core, in one run, 110 of 2,048 parts were lent, and one second run lost. Half of the workers had finished after 31.6 s, and the last after 34.4.

## What is left

- **A recovery during the output still rebuilds the lost partitions' edges,** which the kernel never reads. Finished parts are kept, but the unwritten ones wait for that. Vertices are not saved, so a borrower cannot stand in for a dead owner.
- The parts in flight are lost with their epoch, one on each thread.
- A run that has lost ends at its next write, and the pass waits for that. A commit that hangs in the store holds the pass up.
- A slow worker that keeps its partitions also holds their names, and they must cross its link once, whoever writes them. Lending then saves its processor, and little of its link.
- The health checks [now wait](path-of-a-recovery.md) while borrowers are at work.
