# A restore whose leader lacked a mount waited 150 s, whatever its timeout

Date: 2027-01-09. Status: fixed.

**Found by** a check of the operator's tools: the command ran for 40 s despite `--timeout 15`.

**Cause.** The command does not count the time in which its job is being admitted, since the job [could otherwise start after the command had failed](run-gives-up-while-leader-waits-for-mount.md). The admission had only its own limit.

**Fix.** The request carries the timeout, and the leader refuses the job once its admission has waited that long for a mount. A longer timeout still ends at 150 s, as for any new job.

**Test.** `ServingStateTest.restoreThatGivesUpOnTheLeadersMountStartsNoJobLater`. It replaces the half of `restoreWaitsWhileTheLeaderSeesADirectoryOfItsOwn` that demanded a wait of 120 s under a timeout of 60 s, and so showed the bug.
