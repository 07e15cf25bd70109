# Checkpoints that named a file with two copies

Date: 2027-01-05. Status: standing.

## The problem

Seven of 190,000 simulator seeds on e0dbc5b0 broke a promise about saved data. They had four causes. Each fix was applied to e0dbc5b0, where the seeds replay exactly.
All seven then pass, and their traces are unchanged until shortly before the failure.

| Seeds | Cause | Fix | Test that fails without it |
|---|---|---|---|
| 2817894, 2890082, 2903016, 2932120 | A repair found only two working disks, and recorded a file with two copies. A checkpoint rewrote such a file only if it was inherited, which meant that its name was older than the epoch. A repair gives a file a new name | `ChainCompaction` rewrites every under-replicated file, whatever its name | `ChainCompactionTest` |
| 2812962 | Four of six workers were drained. Repair took a file with three intact copies, at least two of them on drained workers, for an only copy, and moved it to two disks. A checkpoint was in flight, and built on the result | Copies on drained workers count when deciding whether a file has only one. A checkpoint that would still name an under-replicated file is rejected | `SavedDataTest`, two cases |
| 2869694 | Workers dialled a paused controller, which then lost power. They wait 30 s for an answer to a dial, and the restarted controller discarded the checkpoint after 20 s | A controller discards no inherited checkpoint in its first 33 s | `AbsentHoldersTest` |
| 2929974 | A mistake in the invariant; see below | | |

**Wrong guess:** that no checkpoint rewrote files with too few copies. The rule was there, but it looked only at inherited files.

## A repair during a checkpoint

Rewriting is not enough. A repair can be recorded after a checkpoint has begun, and only the chains of object tables can be rewritten in part.

| Option | Verdict |
|---|---|
| Never record fewer than three copies while the job has three workers | An only copy would stay alone for as long as one of three disks is full. Not built |
| Let the checkpoint keep naming the old file | It would have three holders on paper, and one copy. Not built |
| Hold the checkpoint back until a repair has made the third copy | After a drain that repair may never come, and the move waits for the checkpoint. Not built |
| **Reject the checkpoint, and end the epoch** | One check, just before the write to the metadata store, covers every order of events. The next epoch's first checkpoint writes all that data again. It costs a recovery, but only when a file was down to one copy and fewer than three disks worked |

The Spin models need no change. They cover which files are durable and which may be deleted, and not the number of copies. To `checkpoint.pml`, a rejected checkpoint is one that is never recorded.

**What remains true:** a serving job's checkpoint may name an earlier file of which one holder has since died, while that file is being repaired. Its event then has `survives_lost_disks=1`.

## Dials that a dead process took

The alternative was for workers to dial again sooner. That is what caused [congestion collapse](judging-machines.md) on a one-core controller, so the controller waits instead.
If the holders are really gone, a batch job now recomputes up to 13 s later, and only just after its leader has restarted. On Linux, TCP keep-alive ends such a dial after about 10 s. The simulator's stays silent.

## An invariant that was wrong

In 2929974 a worker's disk was put back to an image that was taken after a file had been written and before it was synced. Every byte had reached the image. The worker verified the file, rightly, and nothing was repaired.
`LostCopiesAreMadeAgain` counted only files with the simulator's mark for "synced", which that file would never get. It now also counts a copy in which every live segment has its checksum.
That a copy was synced before it was recorded is still checked, by `SavedMeansDurable`.

## Reaching these states more often

Seeds from 12,000,000,000 mix three combined faults with the usual ones: two empty disks of which one is also full, several drains at once, and a paused leader that loses power.
On e0dbc5b0, 6 of their first 2,000 break `SavedMeansDurable`, against 6 of 190,000 in the other ranges.
