# A controller's files that were put back got a new id at every later start

Date: 2027-01-09. Status: fixed.

**Found by** a check of the fixes for copied clusters. It repeats on real processes: after `cp -a` of the only controller's files, three starts gave three ids. So each start waited for every known worker, and began another [fork](../../decisions/forks.md), which saves everything again and leaves the last one's files behind.

**Cause.** A log whose time of change is later than its time of modification has been put back, which gives the disk a new id. But ZooKeeper never writes to that log again, and a single controller keeps it for several snapshots.

**Fix.** A log that was last changed before the present id was given no longer counts. That holds only once the id's own files are known to be no copy.

**Test.** `DiskIdTest.logThatWasPutBackGivesOnlyOneNewIdEachTime`, which failed without the fix.
