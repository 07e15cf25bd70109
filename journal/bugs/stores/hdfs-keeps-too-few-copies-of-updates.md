# HDFS could keep too few copies of updates and backups

Date: 2027-01-06. Status: fixed.

A developer found three gaps in [an earlier fix](hdfs-checkpoint-is-saved-with-one-copy.md), by reading the code. Backups and a serving job's checkpoints are now written with `FileStore.createIrreplaceable`, which closes them.

| Gap | Now | Test |
|---|---|---|
| Two copies were enough, even if a third DataNode could have taken the file | A file that was given three DataNodes needs three copies, and is otherwise written anew, up to twice | `SavedCopiesTest.irreplaceableFileNeedsAThirdCopyIfItWasGivenAThirdDataNode` |
| One was enough if `dfs.replication` was unset and the NameNode knew one DataNode, as it may after a restart | One is enough only if the site's settings ask for one, or else the NameNode's | `SavedCopiesTest.irreplaceableFileHasOneCopyOnlyIfASettingAsksForThat` |
| HDFS behind another connector, such as a viewfs fallback, got no check | Each block needs two copies | `HdfsIT.irreplaceableFileIsNotConfirmedWithOneCopyThroughAnotherConnector` |

Two copies remain enough where no third DataNode takes the file, as on a cluster of two live workers: one silent DataNode of three must not stop a job. They are also enough beyond a file's first 256 MiB, which cannot be written anew.
An object store has no copies to count, and is trusted once it has accepted a file.

**Cost.** On a trial with one DataNode, a serving job saves nothing and a backup fails until `dfs.replication` is 1; the error says so. Other connectors get two more requests for each such file. The time was not measured.

**Earlier data.** Such files had fewer copies until HDFS made more.
