# A leader without the mount of `--checkpoints` stopped a serving job

Date: 2027-01-06. Status: fixed.

A tester of [the fix that caused it](../copies/update-on-top-of-just-deleted-file-is-lost.md) found it: `leader-without-checkpoint-mount-floods-store`. Such a leader took every file for lost, refused each checkpoint and began the next, for ever. No release had this bug.

**Fix.** Before a checkpoint or the scrub takes a file for lost, the leader must see the job's directory, and must have seen one of its files there. The sweep needs either. `CopiesTest.leaderThatLacksTheCheckpointStoreDoesNotTakeItsFilesForLost` shows it.

**Cost.** Such a leader cannot notice lost files, nor delete old ones, until it has the mount. [A later fix](leader-without-checkpoint-mount-misses-lost-files.md) replaced this rule, and has a worker look instead.
