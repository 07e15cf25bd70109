# Updates and tables were confirmed on leavers alone

Date: 2027-01-09. Status: fixed.

**Who found it.** An independent check of the core.

**How it showed.** After notice to all workers but one, a busy serving job was lost with them. So was a table that was published just before its workers' grace ended (`table-is-published-onto-leavers-alone`).

**The cause.** New files were placed and counted without regard to notice. The hand-over came afterwards, and never caught up with a job that kept replacing its files.

**The fix.** A new file that only leavers hold is copied to a worker that stays before it is recorded. A batch job's checkpoint does not wait for that, and nor does anything for a stayer that keeps failing.

**The test.** `NoticeTest.updatesAfterNoticeToAllButOneReachTheWorkerThatStays` and `tableIsPublishedOnlyOnceAWorkerThatStaysHasIt`, seen to fail without the fix.

**The cost.** While a job runs on leavers, each such update takes a few heartbeats more.
