# Workers with notice left at once with the only copies

Date: 2027-01-09. Status: fixed.

**Who found it.** An independent check of durability.

**How it showed.** All workers got SIGTERM, and exited with 0 after a second. Their replacements came too late, and a table was lost. The same happened if the other workers were paused, or a new leader had not heard them yet (`notice-while-others-pause-loses-table`).

**The cause.** Leavers were released once every worker that stays had a copy, which is true if none stays.

**The fix.** A leaver is released only if a copy is present on a worker that stays, or in the store. If it must go without that, it says so and exits with 3. See [What is known of a copy](../../decisions/presence-of-copies.md).

**The test.** `NoticeTest.workersWithTheOnlyCopiesWaitForTheirReplacements` and `workersDoNotLeaveWithTheOnlyCopiesWhileTheOthersArePaused`, which failed without the fix. The simulator erases every released worker's disk, and `ReleasedMeansCopied` checks it.

**The cost.** If all workers are stopped while a controller runs, those with saved data and no store take their whole grace.
