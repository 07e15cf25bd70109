# A leader without the mount of `--checkpoints` missed lost files

Date: 2027-01-06. Status: fixed.

**Found by** a developer, as the cost of [another fix](leader-without-checkpoint-mount-floods-store.md). Under such a leader, files that vanished from `--checkpoints` were not written again, and old ones were not deleted. If a worker then failed, the updates in the lost files were gone.

**Cause.** Only the leader listed, scrubbed, swept and removed that directory.

**Fix.** If the leader finds none of the files that it looks for, or its look fails, or a listing takes it 30 s, a member of the epoch looks instead (`SharedFiles`), and its answer counts.
Members write the files, so they see what is saved again, and checkpoints are not refused for ever. If the member cannot look either, the files that the leader missed are saved again.
A worker also removes the directory of a job that has ended, if the leader does not see it.

**Tests.** In `CopiesTest`, `leaderThatLacksTheCheckpointStoreAcknowledgesNothingOnTopOfLostFiles`, `leaderWhoseListingsHangAcknowledgesNothingOnTopOfLostFiles` and the three whose names end in `ThoughTheLeaderLacksTheCheckpointStore`.

**Cost.** Workers have a new kind of task; nothing stored changes. Under such a leader each checkpoint of a serving job waits for two heartbeats, which was not measured. `status` says so.

**Affected.** Jobs whose `--checkpoints` is a path that some controller had not mounted. The directories of those that ended under such a leader are still there, and can be deleted.
