# A pause of the other workers let a restore pass under a mount point

Date: 2027-01-07. Status: fixed.

**Who found it.** A tester of [the fix for a restore under a mount point](restore-leaves-only-copy-under-mount-point.md).

**How it showed.** While that restore waited for the mount, the workers that had it were paused for 8 s. The restore then exited with 0, and the job's only file was on one machine's own disk (`paused-workers-let-restore-pass-under-mount-point`).

**The cause.** The leader asked the workers every second, and went by the first poll that passed. Silent and dead workers had no vote, so the one on its own machine was a majority.

**The fix.** Within one admission, a worker's last answer stands until it gives another (`MountPoll`).

**The test.** `ServingStateTest.workersThatSeeAnotherDirectoryKeepTheirVoteWhileTheyAreAway`.

**The cost.** If most workers object and then die, the command fails after 150 s, and must be repeated.

**What is left.** Workers that never answer this leader have no vote. If all that answer are on its machine, a missing mount cannot be told from a local directory.
