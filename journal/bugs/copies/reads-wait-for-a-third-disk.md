# On three workers, reads wait for one full disk

Date: 2027-01-09. Status: open.

**Who found it.** An independent reading of the manual.

**How it showed.** Once an update waits for its third copy, a serving job answers no reads either.

**The cause.** Reads go through the same rounds as updates, and are answered with the checkpoint that covers them.

**The fix.** None was built. The update [must wait](publishing-waits-for-a-left-out-full-disk.md). A read that showed it could be undone by one restart, so reads would have to come from the last recorded checkpoint, which no table keeps in memory.

**The test.** `CopiesTest.savedValuesAreReadWhileAnUpdateWaitsForTheThirdDisk` is expected to fail.

**The cost.** Free the disk, drain its worker, or start a fourth.
