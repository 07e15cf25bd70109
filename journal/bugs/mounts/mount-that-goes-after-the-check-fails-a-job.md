# A mount that went just after the driver's check failed a job

Date: 2027-01-09. Status: fixed.

**Who found it.** A review of 0.2.0.

**How it showed.** The job failed as bad input, with "no such file or directory".

**The cause.** The admission and the first listing checked the mounts only before they looked at the files. So the admission could record a bare mount point as the job's file system.

**The fix.** Both check again afterwards. Doing so only before calling the input bad was tried first, and the test still failed. A mount that goes and returns between the two checks is still missed.

**The test.** `RecordedInputTest.leaderMayLoseItsMountAtAnyMomentOfAJobsStart`. Two of its 60 moments failed without the fix.

**The cost.** None.
