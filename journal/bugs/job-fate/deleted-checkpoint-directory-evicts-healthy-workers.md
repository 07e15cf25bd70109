# A deleted checkpoint directory made a batch job leave out healthy workers

Date: 2027-01-06. Status: fixed.

**Who found it.** A tester of [the fix that caused it](../mounts/executor-without-mount-takes-checkpoint-for-lost.md).

**How it showed.** A batch job's directory in `--checkpoints` was deleted, and a worker died. The job started again after about 55 s, where a984cfef took 2 s, and on fewer workers. Its result was right.

**The cause.** To a worker, a deleted directory looks like a lost mount, so the restore blamed the worker. Nobody made the directory again, so a new executor there was refused too.

**The fix.** If a worker misses a batch job's directory and the leader does too, the leader puts [a probe](../mounts/leftovers-hide-a-missing-mount.md) beside it. If most workers see that, it has the mount, and makes the directory again. The next restore finds the files gone, and the job recomputes at once.

**The tests.** `CopiesTest.batchJobWhoseCheckpointDirectoryIsDeletedKeepsItsWorkers` and `batchJobMakesNoDirectoryUnderMountPointsThatAreAllEmpty`.

**The cost.** If the leader and most workers are on one machine, and that loses the mount, a batch job recomputes at once instead of after 12 s.

**What still waits.** A missing directory counts as a missing mount if `--checkpoints` itself has gone, or if the job has had another leader and no executor is left, as after a loss of power. Make the directory again.
