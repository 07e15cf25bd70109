# HDFS confirmed backups and updates with two copies

Date: 2027-01-09. Status: fixed.

**Found** by an independent reading of [an earlier fix](hdfs-keeps-too-few-copies-of-updates.md), and shown on a fake NameNode.

**Cause.** A third copy was needed only if the file's last pipeline had three DataNodes. That was unknown beyond 256 MiB and behind other connectors, and was waived after two tries.

**Fix.** Three are needed while three DataNodes are in service and answer, or if the NameNode will not list them. Behind another connector they are always needed, unless `dfs.replication` is lower. With only two DataNodes left two copies still count, as on two workers.

**Test.** `SavedCopiesTest.irreplaceableFileNeedsAThirdCopyWhileAThirdDataNodeAnswers` and `twoCopiesAreTooFewBehindAnotherConnector`, seen to fail without the fix.

**Cost.** Nothing is confirmed while the third of three DataNodes answers but takes no data, as when it is full. Behind another connector, or a NameNode that will not list its DataNodes, the same holds while it is down. A file over 256 MiB that loses a DataNode waits a minute for the NameNode to copy the block, and then its write fails.
