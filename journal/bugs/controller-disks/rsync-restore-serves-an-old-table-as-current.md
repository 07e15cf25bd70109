# A controller's disk that rsync put back kept its id

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of [known disks](../../decisions/known-disks.md). The leader did not wait, and served an old table.

**Cause.** The file with the id never changed, so rsync left it alone.

**Fix.** A log whose time of change is later than its time of modification was put back, and the disk gets a new id. The id's file is also written at every start. **Cost:** changing the logs' owner or mode counts as a new disk, as it did for that file.

The same check emptied a log (`emptied-log-serves-an-old-table-as-current`). A log that is shorter than ZooKeeper allocates, or none at all, now gives a new id too. One that is zeroed in place, or cut beyond its first MiB, still does not.

**Test.** `DiskIdTest.logThatAloneWasPutBackGivesANewId`. It was seen to fail without the comparison of a log's times.
