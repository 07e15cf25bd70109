# Copies went only to a job's own workers

Date: 2027-01-06. Status: fixed.

The independent review of 13fc7636 found it: `one-copy-on-four-workers` and `left-out-worker-leaves-two-copies`. A job that ran on one or two workers of a larger cluster acknowledged updates on that many disks, and published tables likewise. `serving-job-stalls-beside-three-good-disks` has the same root: a worker with a good disk could hold nothing until it had joined the job.

**Cause.** Executors write only to each other, and the number of copies was the number of members.

**Fix.** `CopyCount` takes the number from the cluster's live workers. Before a checkpoint or a table is recorded, a `TopUp` copies each new file that has too few, to any workers, through the same tasks as a repair. A writer may leave a copy to it when a member's disk is stuck and no other member can step in. Repair uses every worker too. Workers that are drained, suspended, or shown to reach none of the holders do not count, so a broken network cannot stop a job for good.

Letting executors write straight to other workers would be quicker. It would need a second upload protocol outside the epoch's streams, and the leader would still have to count.

**Tests.** `CopiesTest`, from `updateOfAJobOnFewWorkersIsOnThreeDisksWhenItIsAcknowledged` to `restartedWorkerLetsAJobGoOnBesideAFullDisk`. The simulator's `SavedMeansDurable` and `PublishedMeansDurable` now ask for a copy on each available worker, up to three, member or not.

**Cost.** Such a job's checkpoints take a few heartbeats longer, and its files are written twice; the time was not measured on real processes. With three workers of which one has a full disk, a job that has left that worker out now waits to save or publish, until the disk has room or the worker is drained. It used to go on with two copies. New messages; no stored format changes.

**Earlier data.** Files of such jobs have too few copies until this build has run for a few seconds.
