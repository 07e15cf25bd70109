# A checkpoint on HDFS was saved with one copy

Date: 2027-01-06. Status: fixed.

The independent review of 13fc7636 found it. While two of three DataNodes restarted, Hadoop's client wrote to the third alone, and the file
closed as usual. A serving job acknowledged updates that the loss of that disk took (`hdfs-checkpoint-is-saved-with-one-copy`).

After closing a file, the writer now asks the NameNode where its blocks are, and returns only when each could lose a DataNode. Otherwise it writes the file anew, for up to a minute, and then fails. The client also replaces any DataNode that drops out of a pipeline, where
Hadoop's default goes on with two. `SavedCopiesTest` and `HdfsIT` show it.

One copy is accepted if `dfs.replication` is 1. It is also accepted if the site does not set that, the NameNode knows only one DataNode, and
the process has never seen more, so that a trial on one machine still works. A NameNode that has just restarted and heard from only one
DataNode looks the same, so [that exception is now only for what can be computed again](hdfs-keeps-too-few-copies-of-updates.md).

Each file costs at least one more request to the NameNode; the time was not measured. With only one live DataNode of several, nothing is
saved. Checkpoints, backups and outputs that were written in such an outage had one copy until HDFS made more.
