# A repair took a file from the only worker that stayed

Date: 2027-01-09. Status: fixed.

**Who found it.** An independent check of the core, by reading. The simulator confirmed it; it was not run on real processes.

**How it showed.** A file had lost a copy, all workers but one of its holders had notice, and that holder's disk was full. The repair put all three new copies on leavers, and the holder deleted its own.

**The cause.** Only a hand-over demanded targets that stay.

**The fix.** No repair takes a file's last copy on a worker that stays.

**The test.** `NoticeTest.repairDoesNotTakeAFileFromTheOnlyWorkerThatStays`, seen to fail without the fix.
