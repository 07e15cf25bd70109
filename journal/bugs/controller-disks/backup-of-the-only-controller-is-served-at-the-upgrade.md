# An old backup of the only controller was served at the upgrade

Date: 2027-01-09. Status: fixed.

**Found by** reading [the fix for three controllers](upgrade-serves-an-old-table-as-current.md). The only controller of 0.2.0 was put back from a backup, and upgraded while the workers were away. It served a table that had since been replaced.

**Cause.** A single controller was exempt from the wait for the recorded workers, so that a moved cluster whose workers' disks were all lost would go on from its `--store` by itself. But a moved controller and an old backup look the same, and so do a lost disk and one that is not mounted.

**Fix.** The exemption is gone. The rule is now the same for any number of controllers, and as it is after the upgrade.

**Test.** `CopiedClusterTest.backupOfTheOnlyControllerIsNotServedAtTheUpgradeWhileWorkersAreAway` and the case of this name. Both showed the bug.
`SavedStateIT.copiesInTheStoreReplaceEveryWorkersDisk` unpacks a copy of a controller and takes every worker's disk away, so it demanded the bug. It now drains those workers first, and checks the same data.

**Cost.** If the only controller's directory is copied at the upgrade, and a worker's disk does not come back, that worker must be drained.
