# A cancel while nobody had the mount left the checkpoints

Date: 2027-01-09. Status: fixed.

**Who found it.** A review of 0.2.0.

**How it showed.** They stayed in `--checkpoints` for good.

**The cause.** Every machine took the directory for gone.

**The fix.** What is to be removed is recorded with its file systems, and stays listed until a leader has those mounted.

**The test.** `CopiesTest.filesOfAJobThatIsCancelledWhileNobodyHasTheMountAreRemovedLater`. The same steps left the files without the fix.

**The cost.** A leader without the mount tries again every 30 s, and logs that.
