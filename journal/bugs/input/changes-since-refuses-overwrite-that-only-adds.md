# `--changes-since` refused an overwrite that only adds

Date: 2027-01-09. Status: fixed.

**Found** by an independent check of the connectors. So it did a DELETE that matched nothing.

**Cause.** It went by the name of a snapshot's operation.

**Fix.** It goes by the files that the snapshot added and removed. The library's incremental scan would have skipped the overwrite's rows, so it is no longer used.

**Test.** `TableLogsTest.changesGoByWhatASnapshotDidAndNotByItsName`, seen to fail without the fix.

**Cost.** The manifests of the new snapshots are read even if `--where` rules out their partitions.
