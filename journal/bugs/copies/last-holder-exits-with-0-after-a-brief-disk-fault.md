# The last holder exited with 0 after a brief fault of its disk

Date: 2027-01-09. Status: fixed.

**Who found it.** An independent check of the core.

**How it showed.** Two of a table's three workers were lost, and the third's files were away for some seconds. They came back, and lookups worked. But `status` still called them lost, and on notice that worker exited with 0.

**The cause.** A copy that had once been missed stayed bad for the life of its worker's process, and the holder of a bad copy was never a last holder.

**The fix.** While a file has no readable copy, all its holders are last holders, and each full copy is checked again every minute.

**The tests.** `NoticeTest.lastHolderWhoseFilesWereBrieflyAwayKeepsItsDisk` and `onlyCopyThatWasBrieflyAwayCountsAgain`, seen to fail without the fix.

**The cost.** A lost file's damaged copies are read once a minute, until its table or job is dropped.
