# A leader without the output's mount cancelled a commit that could be finished

Date: 2027-01-06. Status: fixed.

**Found by** a developer, by reading the code. `cancel` of a job that had failed in its commit was accepted, so the job could not be resumed, and its output stayed half moved.
`resume` and `--attach` of a finished job said that its output had gone, and to run it again.

**Cause.** Both looked only at the leader's own view of the output, where a missing mount looks like files that were removed.

**Fix.** Where the leader finds no files, it first asks the workers (`MountPoll`). If most see some, it refuses, and says what to mount.
If no machine has the mount, that still cannot be told from an output that the user has removed, whose job must be cancellable.

**Test.** `JobFateTest.leaderThatLacksTheMountOfAFailedCommitDoesNotCancelIt` and `leaderThatLacksTheMountOfAFinishedJobDoesNotCallItsOutputLost`.

**Cost.** Up to nine requests to workers, only when the leader finds no files. **Affected:** the output of a job that was cancelled so may be incomplete. It then has no `_SUCCESS`; run the job again.
