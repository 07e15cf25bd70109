# A restore never gave up on an unreadable disk

Date: 2027-01-09. Status: fixed.

**Who found it.** An independent check of the operator's tools.

**How it showed.** With a failed disk on one of three workers, `restore --timeout 5` had copied nothing after 75 s, and named no cause.

**The cause.** No copy was begun, so none failed, and the command gives up only for a problem.

**The fix.** A lack of readable disks is reported as one.

**The test.** `BackupCommandsTest.restoreGivesUpIfTooFewDisksCanBeRead`, which failed without the fix.

**The cost.** None.
