# A default store that was written as a file: URI skipped every check of mounts

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of the operator's tools. With `store=file:///...` in `cluster.properties`, a worker without the mount wrote the store's copy to its own disk. Confirmed updates and a table were lost with the workers.
With a final slash, an emptied store was never made again (`default-store-with-a-final-slash-is-never-made-again`).

**Cause.** Options are turned into plain paths, but this setting was taken as it was written, and only a plain path is checked.

**Fix.** The setting is read as a plain path, without needless slashes. So are the stores that 0.2.0 recorded for jobs and copies.

**Test.** `ClusterDirectoryTest.storeThatNeedsAMountIsReadAsAPlainPath`, and the case of this name. Both failed without the fix.
