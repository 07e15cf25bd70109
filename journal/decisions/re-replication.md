# Looking after saved data when its job is not running

Date: 2027-01-05. Status: partly replaced by [one-store](one-store.md): one scheduler makes all copies.

**The problem.** Only a running epoch made copies again: it restored the tables, and saved them on the workers that it
had. A failed job had no epoch. An independent check failed `counters`, then drained, erased and restarted each worker
in turn. Every `drain` succeeded, because it did not ask failed jobs, and `resume` found no copy of acknowledged updates.

The same fault had relatives, each of which is a case in `SavedDataTest` that failed before the change:

- Disks that were replaced, erased or corrupted one at a time under a failed job, with no drain.
- A job that waited for the holders of one checkpoint file repaired none of the others, and blocked every drain for ever.
- A new leader gave partitions to a drained worker, which its operator had been told could be switched off.

## Options

| Option | Verdict |
|---|---|
| Start an epoch that only restores and saves | It runs the job's codecs and needs its memory, and the job may have failed for either. Not built |
| Give the lost copy to another worker under the checkpoint file's own name, as HDFS does | It writes one copy instead of three. But workers remove files by "of the names before S, keep only these", and a directive that arrives late would remove the new copy. `faults/model/repair.pml` shows this as `SAME_NAME`. Not built |
| **Copy the live segments to a checkpoint file with a new name, on three workers** | The rule for removal stays as it is. Holders that remain copy from their own disks, so one lost disk still sends one copy over the network. Dead segments are dropped on the way, and a striped checkpoint file becomes three copies |

Tasks travel in the answers to heartbeats, and results in heartbeats. Both are repeated until they are acted on. So there
is no new connection, timer or retry on a large cluster, where the leader has no path to most workers.

The metadata store can change while an epoch restores from it. The checkpoint files that the epoch was told of stay until its restore is
over, and a restore that fails on them is repeated with the new ones. A batch job's epoch is left to itself: it saves
everything again as soon as it is set up.

A worker's own heap is 512 MiB, and a segment may be larger. Its checksum covers all of it, so a long segment is read twice:
once to find a good source and to work out checksums for its parts, and once to copy those.

A name says nothing about a disk, since a worker with a configured name can come back empty. So each worker process is
asked to check its copies against their checksums, once the job has had no epoch for 10 s.

## A controller with a full disk

In 3 of 17 tries a full disk on the leader left the cluster with no leader for over a minute. ZooKeeper elects the member
with the longest log, and among equals the highest id. Reading a log needs no room, so the full member restarted, won,
failed to write its new epoch, and won again. `EmbeddedEnsembleIT` makes that certain by filling the member with the highest
id and restarting the other two: there was no leader for the 90 s that it waited. A member now tries a write of 2 MiB before it
joins an election, and stops if it cannot write an epoch. It still reports its log position, which the others need after a restart.

## A gap in the simulator

`SavedMeansDurable` remembered by job that faults had once destroyed a checkpoint, and then excused every later loss in
that job. It now remembers the destroyed checkpoint files, which excuse only a checkpoint that needs them. That found no new bug.

An independent check then found two more invariants too loose, and each hid a fault in the system:

- `DrainedMeansUnneeded` ignored workers that had ever restarted. A leader that had not yet heard of a restart confirmed
  the drain of the old process, and then gave work to the new one. A drain is now confirmed only after the process has
  echoed a stamp made after the request (`DrainAfterRestartTest`). Keeping a drain across restarts was rejected, because a
  restart is how an operator ends one.
- `SavedMeansDurable` accepted two copies after any re-replication. It now wants one for each worker whose heartbeats the
  leader has been answering, up to three, or else more than those workers had before. Reading the code against this rule showed that a
  checkpoint file which was being copied to the only two live workers was recorded even if its other holders had returned meanwhile.
  The count is now checked again before it is recorded.
