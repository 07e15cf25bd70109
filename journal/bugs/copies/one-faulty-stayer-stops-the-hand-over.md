# One faulty worker among those that stay stopped a hand-over

Date: 2027-01-09. Status: fixed.

**Who found it.** An independent check of the core.

**How it showed.** One of four stayers had a hung disk, or no path to the leavers. No copy of a table of 3 kB was recorded within the grace.

**The cause.** A repair waits 60 s for each of its targets.

**The fix.** A hand-over has queues of its own, and its targets report progress. One that shows none for 2 s, and the time that its disk needs, is replaced.

**The test.** `NoticeTest.hungDiskAmongTheWorkersThatStayStopsNoHandOver`, which failed without the fix.

**The cost.** None.
