# Workers exited with 0 just as their table was published

Date: 2027-01-09. Status: fixed.

**Who found it.** An independent check of the core.

**How it showed.** All workers got notice in a job's last pass, and the job ended as their grace did. The table was published, and all exited with 0, though their directories had its only copies.

**The cause.** They had rightly been told that they held no only copy. The leader then recorded the table, and its next verdict came too late.

**The fix.** [The rule for excused workers](restore-is-confirmed-onto-workers-that-have-left.md), which also covers kept graphs and a serving job without a store. Counting unrecorded files in the verdict would only have narrowed the gap, since any verdict can be a heartbeat old.

**The test.** `NoticeTest.tableIsNotPublishedOntoWorkersThatMayEraseTheirDisks` ends the grace at 30 moments. Three of them lost the table without the fix.

**The cost.** If every worker is excused, the job publishes only once another has joined, even if it has a store.
