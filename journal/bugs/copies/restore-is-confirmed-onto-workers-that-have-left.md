# A restore was confirmed on workers that had been released

Date: 2027-01-09. Status: fixed.

**Who found it.** An independent check of the core.

**How it showed.** Three of six workers got notice as the restore of a table ended. The restore succeeded, all three exited with 0, and half of the table was on no other worker.

**The cause.** The leader released a leaver that held no recorded file, and then recorded the restore with that worker's finished copies. It took the worker for alive until its exit was noticed.

**The fix.** A worker that has once been told that its disk is not needed is *excused*. No restore, repair or top-up may leave a file on excused workers alone. And the leader excuses no worker that has the only copy of a staged file which is about to be recorded.

**The test.** `RestoreCopiesTest.workersThatWereReleasedMeanwhileHoldNoOnlyCopy`, for a table and a job, seen to fail without the fix.

**The cost.** Such a restore makes some copies again, or waits for a new worker.
