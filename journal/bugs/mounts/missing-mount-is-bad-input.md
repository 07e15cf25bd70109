# A missing mount failed a job

Date: 2027-01-06. Status: fixed.

**Found by** a developer, by reading the code, and for the output by a tester of the core, as `leader-without-mount-fails-job`.
If a new leader, or most workers, came up before the file system of a job's input or output was mounted, the job failed for good, even if it served.

**Cause.** To each of them the files looked deleted.

**Fix.** A driver that finds nothing at the path of an input or of the staging directory asks the workers (`MountCheck`). If one of them sees files there, it is an outage. So is a file that the driver has listed and most workers cannot find, once the job has loaded.
A new leader's `Lease` takes a missing or empty output directory for no revocation. An input that no machine sees fails the job, [after a minute](late-mount-everywhere-fails-job.md) if the leader has changed.

**Test.** `JobFateTest`: `mountThatComesLateAfterARestartIsWaitedFor`, `leaderThatLacksTheMountOfTheOutputWaitsForIt` and `inputThatHasGoneEverywhereIsNoMissingMount`.

**Cost.** A new kind of step. The job waits for most workers' mounts, instead of going on with the few others: that is how an outage of the file server looks too, and a move to a few workers would reload everything, or not fit.
A leader without the mount does not step down. [New jobs](leader-without-mount-refuses-new-job.md) and [commits](leader-without-mount-fails-inherited-commit.md) were mended later. **Affected:** no results or stored data.
