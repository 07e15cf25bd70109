# `--changes-since` missed that an Iceberg table was replaced

Date: 2027-01-09. Status: fixed.

**Found** by an independent check of the connectors. After a replace had emptied the table, all old links were kept, with exit status 0.

**Cause.** A table without a current snapshot gave no files before its history was checked.

**Fix.** The snapshot is not in such a table's history, so the job is refused.

**Test.** `TableLogsTest.changesSinceASnapshotOfAReplacedTableAreRefused`, seen to fail without the fix.

**Cost.** None.
