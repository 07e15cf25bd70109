# A restore failed while the workers lacked the backup's mount

Date: 2027-01-07. Status: fixed.

**Who found it.** A tester of the operator's tools.

**How it showed.** The mount was away for a few seconds while the workers copied. `restore` exited with 2, and said that the backup might be damaged (`brief-loss-of-mount-fails-restore`).

**The cause.** Only a job's recovery told a missing directory from a missing file.

**The fix.** Backups and restores do so too. A worker that lacks the whole directory tries again.

**The test.** `ServingStateTest.restoreWaitsForWorkersThatLackTheBackupsMount`.

**The cost.** A restore from a path that the workers do not share fails only at its `--timeout`, with 1. It shows the reason meanwhile, as `backup` does.
