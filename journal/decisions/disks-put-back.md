# Good disks that are put back outrank older records

Date: 2027-01-08. Status: standing.

**The problem.** After more controllers' disks are lost than the cluster survives, ZooKeeper goes on from older records, and the leader halts when a worker shows it a later mark.
An independent check then put the two good disks back. The third controller won the election and overwrote both, so acknowledged updates were lost for good.

| Option | Why not, or why |
|---|---|
| Tell the operator to empty the third | It was the manual's remedy. Forgetting it destroyed the only copies |
| A leader writes nothing until it has checked the marks | The first plan, and a wrong guess. ZooKeeper elects by epoch before it looks at the log, and every election raises the epoch without any write. A leader also cannot wait for workers that may not exist |
| Two members that agree outvote a third that does not descend from them | On paper it loses data within the promise: two disks may hold a write that was never acknowledged, be lost, and come back later as old disks |
| **The halted leader records the version that it lacks, and gives way to whoever has it** | Chosen: `Branches`. The workers' marks stay the only judge. The elections and their models are unchanged, since giving way is an empty disk to them |

That alone misses good disks that return before any worker does. So a member also keeps the history that it started with, if the leader's does not descend from it, and takes it up again when that is the one with the mark.
Nothing that gives way is deleted.

A worker that was forgotten when an operator chose to go on from the older records must not undo that choice. The lack is therefore recorded only while no more workers have followed these records since than are ahead of them.

**Evidence.** The cases `third-controller-overwrites-disks-that-were-put-back` and `disks-put-back-before-workers-are-overwritten`, `ControllersIT`, and the scenarios `three_voters_forget` and `three_voters_stay_stopped`, which no longer empty the third.

## What is left

- A new worker that followed the older records before the leader halted has a mark that the good ones lack. The cluster then stops on the good records, and names the worker to erase.
- A member keeps three such histories, and a store that an earlier release wrote records no lack until it is converted.
