# One function decides safety, and silence never lowers the copies

Date: 2027-01-10. Status: standing.

It replaces the lowering by absence in [copies-follow-membership](copies-follow-membership.md), for updates, and the second row of [one-dead-machine-of-three](one-dead-machine-of-three.md).

## The problem

Four methods each decided how many copies a file needs: `CopyCount.needed`, `Dataset.copiesNeeded`, `Dataset.secure` and `CheckpointCoordinator.leastCopies`. `Repair`, `TopUp` and `Transfer` each added conditions of their own,
and `Drains` and `Notices` released workers by separate rules. None had a test of its own, since each reached through `Store` for the clock and the failure detector. Copies and stores had 75 of the 373 latest bugs.

`cut-off-worker-then-two-lost-disks-lose-updates` lost a whole job. After 10 s of silence `Membership` forgot the third worker, and the number of copies fell to two.
The next checkpoint was recorded on two disks, so the loss of those destroyed it, and with it the older updates that the third disk still had.

## The function

`Census` takes a snapshot: `Disks`, and `FileCopies` for each file that is asked about. `Safety` is a pure function of that, and `SafetyTest` has its tables. `Notices` is now part of `Drains`, and both ask `Safety.mayLeave`.
A worker that was "excused" now *may exit*.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| One record with all verdicts, or a method for each | A method for each | The questions are about different manifests, and most are asked only while a worker leaves. An acknowledgement would pay for all |
| Where to count | When a checkpoint is recorded, and again before the reply | Only before the reply was the first plan, since reads would then go on unaided. But recording deletes the older files, so a record on two disks endangers what was acknowledged earlier |
| A silent worker's copy of an old file | Counts while no worker can take its place | Copying all to a controller needs a disk there as large as a worker's. If the silent disk is gone, it is one of the two |
| A store | One of the three disks, once it has a whole copy | Waiting 10 s beside it, as before, protected nothing |
| Tables, kept graphs and restores, once one of three workers has been silent for 10 s | Two copies, as before. The event says so, and repair adds the third | Waiting would stop a batch job, and a table is too large for a controller |
| A worker that is gone for good | Counts until it is drained, or until another has joined in its place. Three such names are kept | Keeping every name grows without end on spot machines, and a drain from three workers to two would wait for one that was replaced long ago |
| The jar | No update is acknowledged while it has fewer copies than a new job's needs, or is known to be gone from `--checkpoints` | Counting by the new leader's stamps would add heartbeats to every change of leader |

## Old verdicts against new

A copy of the code computed both at every decision, in 3,680 seeds of eight ranges of the simulator. `Membership` still lowered the number, so that only the function differed.

| Question | Same | Different | Why |
|---|--:|--:|---|
| Copies needed | 118,637 | 1,197 | One fewer, since a store has the job |
| May a file be recorded | 1,419,236 | 12,382 | The same |
| May an update be acknowledged | 93,024 | 1 | Yes: a silent holder counts, since no worker can take its place |
| May a repair use these disks | 43,742 | 65 | Yes: a store has the job |
| | | 49 | No: it would give up the copy of a worker that has long been silent |
| Is a file lost; is it given up | 1,431,618; 20,465 | 0 | |
| May a drained worker go; one with notice; is all handed over | 15,606; 3,024; 3,942 | 0 | |

No seed reached the two stricter rules for new files, which are the first two leads below. So each has a directed test.

One seed of those broke `SavedMeansDurable`, for a reason that both rules shared. Two holders had lost their disks, and the third was still waiting for a dial that the controller's last process had taken.
The serving job went back to its store, which lost nothing acknowledged. `Readiness` now waits for such a holder there too, as it did when no holder was in reach. The first fix only put the turn off until that holder had returned, which its test in `ThreeDisksTest` showed.

## The leads

All four were real. Each test fails on the code before.

| Lead | What happened | Fix | Test |
|---|---|---|---|
| A copy on a worker whose drain has just returned | Worse than the lead said. A job on one worker with a full disk puts its *only* copy outside. The drain lowered the number to one, and the update was acknowledged on the drained disk alone | Such a copy counts for nothing | `ThreeDisksTest.copyOnAWorkerWhoseDrainHasJustReturnedDoesNotCount` |
| A checkpoint on top of a refused one | Only files with the checkpoint's own id were checked against workers that may exit | A file is new until it has been recorded | `CensusTest` |
| A stale verdict after a pause | Its age counted from its arrival, and a release was obeyed at any age | It counts from the heartbeat that it answers | `NoticeTest.workerThatWakesFromAPause…` |
| Updates while a lost jar is saved again | Acknowledged with the jar on one controller of three | See above | `JarsTest.updatesWait…` |

## Cost

One decision on an acknowledgement, with 1,000 workers, on one core of a busy machine, in three runs of 300:

| Files in the checkpoint | Before | First version | Now |
|--:|--:|--:|--:|
| 0 | 0.12 to 0.14 ms | 0.20 to 0.24 ms | 0.24 to 0.26 ms |
| 1,000 | 0.24 to 0.30 ms | 0.82 to 0.87 ms | 0.36 to 0.58 ms |
| 10,000 | 1.0 ms | 4.8 to 5.0 ms | 1.9 to 2.4 ms |

The first version looked up for every file whether it was new, and built its copies with streams. A drain asks for one snapshot at each tick, however many workers leave.

## What it does not end

- `publishing-waits-for-a-left-out-full-disk`: [three copies of a table need three workers' disks](../bugs/copies/publishing-waits-for-a-left-out-full-disk.md).
- `upgrade-with-a-dead-worker-stops-updates`: the doubt is whether the path is the store, and not how many copies there are. Going on without it would need the job's whole state on a controller.
  A `drain` of the dead worker now ends the wait.
