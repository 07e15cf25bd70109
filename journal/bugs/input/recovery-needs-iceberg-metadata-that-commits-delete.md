# A recovery needed a file of metadata that later commits delete

Date: 2027-01-09. Status: fixed.

**Found** by an independent check of the connectors. One killed worker failed the job, and `resume` too, though the snapshot was whole.

**Cause.** Every epoch read the listed `*.metadata.json` again. Likewise, after a worker had missed a mount, every file under a table had to be there, also those outside the snapshot.

**Fix.** The listing holds the metadata itself, and only the files that the snapshot needs must stay.

**Test.** `TableLogsTest.listedSnapshotOutlastsItsFileOfMetadata` and `onlyTheFilesOfTheSnapshotMustStay`, seen to fail without the fix.

**Cost.** The controllers keep the compressed metadata while the job runs, within the listing's 64 MiB. A job that was listed under stored format 9 still needs its file.
