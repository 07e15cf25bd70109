# A controller's disk takes the third copy, and reads go on without one

Date: 2027-01-10. Status: standing.

It builds what [one-dead-machine-of-three](one-dead-machine-of-three.md) left unbuilt, for the rule in [one-verdict](one-verdict.md).

## The problem

With one of three workers away, an update was acknowledged on two disks, and their loss destroyed the job. Merely waiting would let one dead worker stop every update, though controllers often have disks of their own.

## The third disk

[The witness](five-voters.md) was the same idea the other way round, and had thirty bugs. It was a second replication protocol, with its own membership, its own record of who held what, and its own rules for catching up and deleting.
So this adds none of those. A controller runs a worker's `WorkerStore` and `FileCopier`, and is named in manifests as any holder is. `TopUp` and `Repair` write to it under new names, and the leader's retention lists delete from it.
Its reports ride on the controllers' heartbeats, which also say whether it is alive.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Who writes the copy | The leader's top-up, which now prompts its targets, and they report at once | Executors appending directly would save a round trip and a second write on the workers. But the bound, and the choice among controllers, would then be in two places |
| Which files | New ones. A job also stops rewriting the files that it inherited | All of them would need a worker's disk on a controller, and a long stall |
| A controller beside a worker | It does not count. Machines are told apart by Linux's boot id | Addresses differ on one machine: a controller goes by its name, a worker by its IP, and containers have their own. Device numbers take two partitions for two disks |
| All nodes on one machine | Each directory counts, as it does for workers | Otherwise a local cluster would stop at the first killed worker |
| The bound | As much stays free as the copies take, and at least 256 MiB, checked by the controller before each copy | A fixed size is too large for one disk and too small for the next. A count on the leader misses files that are yet to be deleted |
| A high-water mark on disk, as on workers | None; a process ignores older versions | It matters only once records have been rolled back, and then the two workers' copies are protected by their own marks |

## Reads

A read was answered by its round's checkpoint, which proved that the values were saved and that the leader still led. So it waited whenever a checkpoint did.

| Option | Result |
|---|---|
| Record the checkpoint on two disks, and hold only the updates' replies | Recording deletes older files, so this is the loss again |
| Let a checkpoint through if it adds no file | Built first, and it failed. A round of reads does write: it takes back the last round's list of changed keys, and a table of numbers is written whole in each epoch's first checkpoint |
| Answer reads of keys that no open update names | Only a served table's keys are known, and a handler may change any |
| **Answer after a confirmation of leadership, if only queries have run since the recorded checkpoint** | Chosen, and only while a checkpoint would wait. A stamp is no query: it names a round, which a recovery would take back |

Updates are turned away while the disks are known to be too few. One that has been applied when a disk refuses it is undone by ending the epoch. A fixed patience would undo an update on a slow disk for ever, so it doubles unless a write has failed.
The first version answered reads only after such an undoing. With a full disk and no update at all, the read's own checkpoint stuck, and nothing ended it.

## Published tables

At first only serving jobs had a stand-in, so a table that was published beside a lost worker was confirmed on two disks, though a controller had room.
Its top-up now asks the controllers too. After the first failure it does without them, since a batch job must end. Repair leaves the copy there until a third worker comes, or the lost one is drained.
A copy in the background, after the confirmation, would not have delayed the job, but would have confirmed on two disks. The price is that such a table's files are written a second time.

## Restored backups, and controllers beside the workers

A restore had the same gap, and now has the same top-up (`StandInCopies`, `RestoreCopiesTest`). The controller copies from the workers: it need not see the backup, so a failure to read that would only have ended in two copies.

Where every live controller shares a machine with one of the two live workers, a table still gets two copies, and no third could help. The record of its publication is on those two machines too, and is lost with them.
That is [three failures among three controllers](../../docs/reference/records.md#lost-controllers). Only refusing to publish would avoid it, and one dead machine of three would then fail every nightly job.
A controller on a third machine that has no room is different, since the record survives there. The job still ends, because its table can be computed again, and its event says `survives_lost_disks=1`.

## Evidence

- `ThirdCopyTest`, with 40 random runs that end in the loss of two disks. With the number of copies still lowered by silence, 4 of those lost updates or stopped.
- The simulator's seeds from 76,000,000,000 keep workers away, and take the controllers' room and files. `ControllersOnlyStandIn` checks what controllers hold, and that they hold nothing in the end.

## What is left

- A controller does not stand in for a live worker whose disk is full or hung. Its writers would have to give that copy up to the leader.
- A table of numbers is written whole after each recovery, so all of it goes to the controller. Lasting chains for such tables would end that.
