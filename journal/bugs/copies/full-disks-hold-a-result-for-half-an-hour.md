# A job whose result found no room waited for half an hour or more

Date: 2027-01-09. Status: fixed.

**Who found it.** A benchmark, in which `import --graph` never ended.

**How it showed.** With every disk full, a job waited 30 minutes. With too few for the third copy, it waited without end.

**The cause.** Full disks counted as an outage, and a top-up had no limit.

**The fix.** Both waits end after 150 s. The job fails, names the disk, and can be resumed. Failing at once would lose jobs to a disk that is full for a moment.

**The test.** `FullHoldersTest.jobWhoseResultNoDiskTakesFailsWithinMinutesAndCanBeResumed`, seen to fail without the fix. `KeptGraphFaultsTest.changeForWhichDisksLackRoomSaysSoAndLeavesTheOldGraph` was run only with it.

**The cost.** After 150 s, freeing a disk also takes a `resume`.
