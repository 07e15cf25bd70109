# An upgrade can bind a job's store to a bare mount point

Date: 2027-01-09. Status: open.

**Found by** an independent check of 69078287, which gives the cluster's store to what 0.2.0 left without one. The machine with the leader and a worker lacked the store's mount at the upgrade. An update was confirmed with no file in the store. After mounting, the job took no more updates, even after a restart.

**Cause,** by reading. Nothing says on which volume such a copy belongs. `StoreDirectories.makeFirstParentOf` makes its directory under the mount point, the worker beside the leader sees it, and `StoreCopy.learnVolumes` records the local disk.

**No fix was tried,** for lack of time. The leader should first compare its mounts with those of other machines, as a restore does. The change stays, since without it such a job never had a copy in the store.

**Test.** The case of this name is expected to fail.
