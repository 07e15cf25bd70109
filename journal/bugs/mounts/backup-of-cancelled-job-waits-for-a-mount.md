# A backup of a cancelled job waited for a mount

Date: 2027-01-07. Status: fixed.

**Who found it.** A tester of [the fix for a mount that is briefly away](brief-loss-of-mount-fails-restore.md), which caused it.

**How it showed.** A job with `--checkpoints` was cancelled during its backup. `backup` waited for its whole `--timeout`, and said to mount the job's directory (`backup-of-cancelled-job-waits-for-a-mount`).

**The cause.** The directory had gone with the job, which workers take for a missing mount.

**The fix.** When a copy from `--checkpoints` fails, the leader looks whether the job is still there.

**The test.** `ServingStateTest.backupOfAJobThatIsCancelledWithItsDirectorySaysSo`.

**The cost.** None.
