# Jars are kept by content on the controllers' disks

Date: 2027-01-05. Status: standing.

## The problem

A job's jar was part of its record in the metadata store, and of every epoch's plan. ZooKeeper holds its data on the heap, the leader held a second copy, and a
restart needed a third. With a heap of 2 GiB, the 18th job with a 45 MB jar killed the controller, which then died at every restart, so nothing could be cancelled.
Each epoch also encoded the jar once for each of twelve children. And since a finished job dropped its jar, `--attach` had nothing to compare, and ran the job again.

## The options

| Where | For | Against |
|---|---|---|
| In the metadata store, once for each content, with a quota | Hardly any code; replication is ZooKeeper's | The quota would be a few jars, and a large write holds up every checkpoint's record |
| On the workers, as saved files | Repair exists already | A job must be accepted before any worker has joined, and its driver runs beside the controller |
| On the controllers' disks | The same machines, and the same majority, as the job's record | A small protocol of its own. With an external ZooKeeper it needs a further copy (see below) |

We took the third. The package comment of `tessera.core.jar` has the protocol. Three details:

- **The stored format is unchanged.** A `JobSpec`'s `jar` holds either a jar or its 32-byte digest, and no jar is that short. A backup holds the bytes, as before.
- **Removal needs no lease and no clock.** A file's name holds the stamp since which its jar has been in use, and only a list with a higher stamp removes it.
  So a deposed leader cannot remove a copy that its successor has counted.
- **Old records are converted while the store is read**, one at a time, before the leader exists. Converting them in the leader would need a second copy of all jars on the heap.

Executors keep the jar in memory and not on the worker's disk. That needs no removal, and a full disk cannot stop it. The cost is one more download after an executor exits.

## What was tried

On one busy 32-core machine, with jars of 45 MB:

| Case | Result |
|---|---|
| The store that had killed the earlier build, with 17 jars and the same 2 GiB heap | Up in 4.4 s, and 43 MB of heap in use 15 s later. Its serving job, a resumed job and a restore of its backup all worked |
| Three controllers with heaps of 512 MiB; 14 failed jobs in turn, then 6 more at once | 16 MB of heap in use, and 859 MiB on each disk. 43 MiB, one running job's, once they were cancelled |
| The leader killed and its disk erased as `--detach` returned | The job served; the controller was listed again with all 21 jars |

## What failed

- **Keeping the jar on the controllers alone.** With an external ZooKeeper and `--checkpoints`, erasing every node's disk used to lose nothing. The fault test
  `outside_record_and_checkpoints` found that such a job now waited for its jar for ever. So the driver that admits a job also writes the jar to its checkpoint directory,
  and a driver whose controller lacks the jar copies it back. The drivers do this because they already use the job's storage, and may block.
  A job that an earlier release accepted has no such copy. A running job whose every copy is lost waits and says so, since submitting the jar again repairs it.
- **Sending the jar with the submission.** A client repeats a request 20 ms after "busy", so it would have sent 45 MB fifty times a second. It now sends the digest, and parts of 512 KiB on demand.
- **Trusting the controllers' heartbeats.** With a jar in every simulated job, one seed in 1,000 refused a job. Controllers reconnected only to those that they did not hear, so a
  connection that was silent in the other direction stayed so. Sidecars had the same flaw. A heartbeat now says whom its sender hears.

The simulator's random runs still use bundled jobs, since it may erase more controllers' disks than a jar can survive. `JarsTest` has the cases.
