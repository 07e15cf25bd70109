# A leader without the mount of a new job's files refused the job

Date: 2027-01-06. Status: fixed.

**Found by** a developer, by reading the code. The input was called missing. An output was made on the leader's own disk, under the mount point, and the job then failed.

**Cause.** An admission has no epoch, so [the check of mounts](missing-mount-is-bad-input.md) did not run.

**Fix.** The driver finds the highest path on the way to the location at which it sees no files, and the leader asks up to nine workers about that (`MountPoll`). While most of those that answer see files there, the admission waits, and `status` says why. After 150 s it is refused, with that reason.
This is done for an input that is not found, an output that is empty or whose parent is, a `--checkpoints` directory that cannot be made, and the staging directory of a job that is resumed.

**Test.** `JobFateTest`: `leaderThatLacksTheMountOfTheInputTakesANewJob`, `leaderThatLacksTheMountOfTheOutputTakesANewJob`, `newJobWaitsForTheLeadersMountOnlySoLong` and `inputThatOnlyOneWorkerHasIsRefusedAtOnce`.

**Cost.** Those admissions take a round trip to the workers, or 5 s if half of them are paused; that was not measured. An input that lies on most workers' own disks, and not on the leader's, is refused after 150 s instead of at once. The leader does not step down. **Affected:** no results or stored data.
