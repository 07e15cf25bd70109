# A restored job replaced a later output

Date: 2027-01-09. Status: fixed.

**Who found it.** An independent check of the operator's tools.

**How it showed.** A serving job with `--overwrite` had finished. Its earlier backup was restored, and replaced that output with older values.

**The cause.** A backup did not say which output the job was to overwrite, so the present one was taken for it.

**The fix.** It says so, and a restore is refused if another output is there.

**The test.** `BackupCommandsTest.restoredJobReplacesOnlyTheOutputThatItsOriginalWouldHave`, which failed without the fix.

**The cost.** With a backup of an earlier release, any output must be moved away first.
