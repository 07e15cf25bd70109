# An ended job's checkpoints stayed if the leader and one worker lacked the mount

Date: 2027-01-06. Status: fixed.

**Who found it.** A developer, by reading [an earlier fix](leader-without-checkpoint-mount-misses-lost-files.md). A tester of that fix saw it once in six cancelled jobs (`cancel-leaves-checkpoints-if-worker-lacks-mount`).

**The cause.** A leader that does not see the directory asked one worker to remove it. A worker without the mount cannot tell that from a directory that is gone, and reported success.

**The fix.** Up to five workers are asked in turn. If none of those has the mount, the directory still stays, and can be deleted by hand.

**The test.** `CopiesTest.filesOfACancelledJobAreRemovedThoughOnlyOneWorkerHasTheCheckpointStore`.

**The cost.** A few more requests when such a job ends. No data was lost.
