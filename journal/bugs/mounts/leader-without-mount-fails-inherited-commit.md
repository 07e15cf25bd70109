# A new leader without the mount of an output failed its commit

Date: 2027-01-06. Status: fixed.

**Found by** a developer, by reading the code. It told the user to run the job again, although `resume` would have finished the commit.

**Cause.** A commit has no epoch, so [the check of mounts](missing-mount-is-bad-input.md) did not run, and a missing staging directory looked revoked.

**Fix.** A leader that finds no staging directory asks up to nine workers (`MountPoll`). While most of those that answer see it, that is an outage, and `status` says so. If the whole output directory is missing or empty, the leader waits for 150 s even if no worker sees it, as after a loss of power. The error now says to resume.

**Test.** `JobFateTest`: `leaderThatLacksTheMountOfAnInheritedCommitWaitsForIt` and `commitWhoseMountStaysAwayFailsInTheEndAndCanBeResumed`.

**Cost.** A new request to workers. A job whose whole output is removed just before its commit fails 150 s later, and cannot be cancelled while it waits. **Affected:** no results. Such an output had no `_SUCCESS` until the job was resumed or run again.
