# The store's copy lay under the leader's bare mount point

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of the operator's tools. Only the leader's machine, which also ran a worker, lacked the store's mount. A job, a table and a restore that came from that machine were confirmed, and the store had none of them.

**Cause.** The leader made the upper directories wherever the path led. Workers were then tried in turn until one could see them, and that was the one beside the leader.

**Fix.** No copy whose store the leader saw on its own disk begins until `StoreProbe` has shown that the workers find a new directory there. A worker that misses it is excused only if its own path visibly lacks the leader's mount. A proof serves later copies until a new worker joins.
The copy then takes the file system that was proved, so a job goes on once a network file system is mounted. And a worker that lacks the recorded mount makes no directory, even if its parent has been left under the mount point.

| Rejected | Why |
|---|---|
| Every worker must find it, as for a restore's `--checkpoints` | One worker without the mount would stop every new job, though no copy needs it |
| Most workers must find it | The leader's machine may run most of them |
| Check at admission | A job may be submitted before any worker has joined |

**Test.** `ConfirmationTest.jobThatALeaderWithoutTheMountAdmittedWaitsForItAndGoesOn` and `workerWithoutTheMountWritesNothingInADirectoryThatWasLeftUnderIt`, and the case of this name. All failed without the fix.

**Cost.** None on HDFS, S3 or a network file system. On the leader's own disk, the first copy waits for one look by the workers. If the store lies on the root file system of a leader that exports it, a worker without the mount holds up new copies until it is mounted, stopped or drained.
If only workers beside the leader are present, no machine shows that a mount is missing.
