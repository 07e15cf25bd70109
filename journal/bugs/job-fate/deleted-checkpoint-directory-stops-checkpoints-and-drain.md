# A deleted checkpoint directory stopped a batch job's checkpoints, and a drain

Date: 2027-01-07. Status: fixed.

**Who found it.** A tester of [an earlier fix](deleted-checkpoint-directory-evicts-healthy-workers.md).

**How it showed.** A running batch job's directory in `--checkpoints` was deleted. The job went on, but saved no more checkpoints, so `drain` did not end. Its result was right.

**The cause.** The leader made the directory again only when an epoch failed. Workers retry a save for ever without ending the epoch, and never make that directory themselves.

**The fix.** The leader also looks for the directory every 5 s while a save is stuck. It makes it under the same conditions: most workers must see a probe beside it.

**The tests.** `CopiesTest.batchJobWhoseCheckpointDirectoryIsDeletedSavesAgainAndCanBeDrained` and `batchJobThatCannotSaveMakesNoDirectoryUnderMountPointsThatAreAllEmpty`, and the case of this entry's name.

**The cost.** If the leader and most workers are on one machine, and that loses a mount at `--checkpoints` itself for 5 s, a batch job saves under the mount point until the mount returns. Those files are left there, and [the job may have to start again](../mounts/brief-loss-of-mount-costs-batch-checkpoint.md).

**What still waits.** A serving job, whose files may yet be put back, and any job whose `--checkpoints` itself has gone. `status` says that the checkpoint is delayed. Make the directory again.
