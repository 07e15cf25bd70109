# A backup of format 5 is not checked against a new jar

Date: 2027-01-06. Status: open.

**Found by** a developer, as what [an earlier fix](restore-accepts-jar-that-does-not-fit.md) leaves. `restore --jar` accepts a jar that declares its tables in another order, and each then answers with another's data.

**Cause.** Such a backup names tables and aggregates by their indexes, and does not say what its job declared.

**Considered, but not tried.** Only the backup's own jar can tell, by running its `declare`. But `--jar` is meant for a jar that no longer runs on this release, so that would not always work, and refusing `--jar` would strand that job's data.
Comparing with the old jar whenever it does run would narrow the bug.

**Test.** `ServingStateTest.jarWithTablesInAnotherOrderIsRefusedForABackupOfFormat5`, which is expected to fail.

**Affected.** Jobs restored from such a backup with a jar that moved a table or an aggregate. The backup stays as it is, so restore it again with the old order.
