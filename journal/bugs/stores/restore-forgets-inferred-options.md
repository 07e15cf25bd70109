# A restored job forgot its inferred options

Date: 2027-01-09. Status: fixed.

**Who found it.** An independent check of the operator's tools.

**How it showed.** A job that calls `Options.inferredTexts` answered 700 before its backup, and 0 after the restore.

**The cause.** `restore` built the new specification without them.

**The fix.** It passes them on. Backups always held them.

**The test.** `BackupCommandsTest.restoredJobKeepsItsInferredOptions`, which failed without the fix.

**The cost.** None.
