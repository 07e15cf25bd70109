# Heaps are reserved, and not lent

Date: 2027-01-08. Status: standing.

**The problem.** Every job without `--memory` got the whole heap, and each worker sorted out the excess from resident sizes, which cannot tell garbage from data. That had grown into allowances, rivals, loans and debts, in a file of 627 lines.
It had had four bugs, and a fifth was open: [a steady job failed when its neighbour leaked](../bugs/memory/leak-in-lender-fails-steady-borrower.md). A worker could only kill. It could not make a job wait.

**What we built.** The one reliable fact about a job's need is a heap in which it ran out. The leader turns that into a reservation on all workers, and a job whose reservation is not free waits as a new job does.
[The manual](../../docs/memory.md#a-jobs-processes-and-memory) has the rules. The rows below were decided by argument, unless they name a test.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| When does a running job give up part of its heap? | Only once the worker's memory is used up | As soon as another job comes, so that the heaps' limits always add up. Every nightly job would restart an idle frontier, and every small job would have a large one load again |
| Who starts again then? | A later batch job, if what the others leave covers its reservation | Always the one above its share. We built that first: in `longUsedMemoryIsNotGivenUpForAJobThatWasEvicted`, a job that had long used 4 GiB of 5 was restarted for a newcomer's garbage |
| How much does a job reserve after running out? | An eighth more, and its heap gets up to half as much again | Double. A job that outgrows half of the memory would then wait until it is alone, though it may need only a little more |
| A job that fits only without a serving one | Fails, with a note | Waiting. A leak beside a frontier would never end |
| May a batch job take another's reservation? | No | Fair shares would say yes, but a nearly finished job would lose its load |
| Is the reservation stored? | No. Workers keep it, and a new leader never lowers it | A record. Without one, a job that was waiting runs out once more after a change of leader |

**What it costs.** A resize is a recovery, and not a move at a saved barrier, since memory that has run short cannot wait for a checkpoint.
On real processes, a job of 1,200 MiB beside one that makes garbage, in 2 GiB, cost each one restart. Three jobs that grew to 3,300 MiB in 3 GiB had nine between them; none failed.

**What is left.** A job keeps a small heap after its neighbour has ended, until it runs out or recovers. Its edges may meanwhile be read from files.
