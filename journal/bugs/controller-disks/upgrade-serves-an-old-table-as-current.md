# After an upgrade from 0.2.0 with two lost disks, an old table was served as current

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of [the rule against stale answers](../../decisions/known-disks.md), as `upgrade-serves-an-old-table-as-current`.
One of three controllers was down while a table was replaced. The other two lost their disks at the upgrade, and the workers that knew better were late.

**Cause.** The records of 0.2.0 name no disks, and such records were trusted.

**Fix.** A controller's `DiskId` shows whether its files have been in place since an earlier release. Unless a majority's have, the leader waits for every worker that the records name, and an empty namesake does not count (`UnnamedDisks`).

At first a backup that was put back with `cp -r` passed for the original, as an independent check showed (`upgrade-from-copied-backups-serves-an-old-table`). `EarlierCopy` now tells it by times of change that are later than its last transaction; `EarlierCopyTest` was seen to fail without that.

**What is left.** The records of 0.2.0 forget a worker after 10 s of absence, not a minute. A single controller [was exempt for a while](backup-of-the-only-controller-is-served-at-the-upgrade.md).

**Tests.** `ControllerDisksTest.olderRecordsOfFormat9AreNotServedWhileARecordedWorkerIsLate` and `DiskIdTest`. The first was seen to fail with the wait switched off. The case showed the bug, and now holds.

**Cost.** If the controllers' directories are moved at the upgrade, and a worker does not come back, it must be drained.
