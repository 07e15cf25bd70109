# Backups

Date: 2027-01-05. Status: partly replaced by [one-store](one-store.md): how files are pinned and copied.

**The problem.** A frontier cannot be computed again, and it lived only on its cluster's disks. One `cancel` destroyed it, and it could not be moved
to another cluster. The same held for published tables.

## What is copied

These options were compared by reasoning. Only the last was built.

| Option | Verdict |
|---|---|
| Read the tables through the job, as `table export` does | Every byte passes through the leader, and a consistent cut needs serving to stop or a second frozen version in memory. It cannot back up a failed job |
| Have the executors write one extra, full checkpoint to the store | Clients wait for each checkpoint, and only one is in flight at a time, so they would wait for this one |
| **Copy the recorded checkpoint's files, with the workers' re-replication tasks** | The checkpoint is a consistent cut already, and holds every acknowledged update. No job code runs, and tables need nothing of their own |

The price is that a backup is in the stored format and keeps the job's number of partitions. Repartitioning would need the job's codecs and
partitioners, and the frontier's keys contain their partition.

A serving job's checkpoint is many small files, mostly with dead segments. Copying them one by one would be one task and one object for each, so
live segments are merged into files of about 48 MB. A table's shard stays one file, because lookups rely on that.

The leader keeps the checkpoint's files while they are copied, but does not repair them. If three attempts to read one fail, the backup moves on to the
latest checkpoint, and keeps the segments that the two have in common.

## Who writes the manifest

If the leader wrote it, a deposed leader could wake and replace a finished manifest with one whose files its successor had removed. Job output solves that with
claims and staged renames, in several hundred lines. A backup has a client that waits for it anyway, so the client writes the manifest. It is one process, and it sees the
store from outside: it notices a plain path that the workers do not share. Each attempt to write a data file has a new name, so a worker that was given up can only add an unused file.

Nothing about a backup in progress is recorded. After a change of leader the client starts it again, which wastes the copying done so far. Recording
progress would have added a stored type for a rare event.

## Restoring

The quickest restore would record a checkpoint whose files are still in the backup, and let the job's first epoch read them. But the job would then
depend on the backup for minutes after `restore` had returned, and a damaged file would show as a failed job. Instead workers first make three checked copies, and one write
records the job with them.

Two clusters number their files alike, so a backup's file names can equal the new cluster's. Every restored file gets a new name.

## What the simulator found

Seeds from 6,000,000,000 back up and restore during faults, and then restore every backup on a new cluster of 1 to 5 workers.
The first 1,500 seeds found no fault in the protocol, and three in the new test:

- It damaged an unused file, which a worker had added after the backup was complete, and expected a refusal.
- Faults are often aimed at a machine that has just started a task. That now included the operator's machine, which was restarted as a controller.
- It took a job's cancellation, after faults had destroyed its checkpoint, for a wrong refusal, because the job's watcher had not yet heard of it.
