# A restore made a directory outside --checkpoints

Date: 2027-01-09. Status: fixed.

**Who found it.** An independent check of the operator's tools.

**How it showed.** `restore ../x --checkpoints DIR` was refused, but had made a directory beside DIR.

**The cause.** The command made the directory before the cluster had checked the name.

**The fix.** It checks the name first, by the same rule.

**The test.** `BackupCommandsTest.restoreUnderABadNameMakesNoDirectory`, which failed without the fix.

**The cost.** None.
