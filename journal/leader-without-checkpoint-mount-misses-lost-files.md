# A leader without the mount of `--checkpoints` misses lost files

Date: 2027-01-06. Status: open.

**Found by** a developer, as the cost of [another fix](leader-without-checkpoint-mount-floods-store.md). Under such a leader, files that vanish from `--checkpoints` are not written again, and old ones are not deleted. If a worker then fails, the updates in the lost files are gone.

**Cause.** Only the leader lists, scrubs and sweeps that directory (`SharedFiles`).

**Done so far.** `status` now says that the leader cannot see the directory (`CopiesTest.statusSaysThatTheLeaderLacksTheCheckpointStoreUntilItHasIt`). That is no fix.

**Tried.** Taking the unseen files for lost, as the code first did, stops the job. A fix would have a worker look after the directory, or such a leader resign in favour of one that has the mount. Either needs a new message, and neither was tried.

**Test.** `CopiesTest.lostFilesAreWrittenAgainThoughTheLeaderLacksTheCheckpointStore`, which is expected to fail.

**Affected.** Jobs whose `--checkpoints` is a path that some controller has not mounted.
