# An upgrade can bind a job's store to a bare mount point

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of 69078287, which gives the cluster's store to what 0.2.0 left without one. The machine with the leader and a worker lacked the store's mount at the upgrade. An update was confirmed with no file in the store. After mounting, the job took no more updates, even after a restart.

**Cause.** Nothing says on which volume such a copy belongs. The leader made its directory under the mount point, the worker beside the leader saw it, and the local disk was recorded as the store's.

**Fix.** A restore's rule now holds here too: a directory on a machine's own disk counts only if the workers find it (`PathCheck`), as [for any first copy](store-is-a-bare-mount-point-of-the-leader.md). `StoreProbe` tries that on a directory with a unique name, and only then makes the copy's.
Checking the copy's own directory was rejected: a leader without the mount would leave it behind, for its worker to write in under a later leader.
The workers beside the leader may be the first to return, so the check also needs as many workers as files had copies when the leader took over.

**Test.** `ConfirmationTest.upgradeMakesNoDirectoryForACopyUnderABareMountPoint`, which failed without the fix, and the case of this name.

**Cost.** If the store is on the leader's own disk, such a job's first update waits until those workers [are back](upgrade-with-a-dead-worker-stops-updates.md) and have looked at the store. `status` says what it waits for.
If three workers share the leader's machine and all others stay away for 10 s, no machine shows that a mount is missing.
