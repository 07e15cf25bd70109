# A rollback gave up a graph whose workers were being drained

Date: 2027-01-09. Status: fixed.

**Who found it.** An independent check of the leader.

**How it showed.** With all three holders up and draining, `graph list` said that the graph had no copy, and `graph rollback` gave it up.

**The cause.** The copies that users are told of left out draining workers. That is the count for repairs.

**The fix.** They are the readable copies. Rollbacks of tables and `--attach` use the same number.

**The test.** `NoticeTest.copiesOnWorkersThatAreBeingDrainedCount`, which failed without the fix. The case's set-up relied on a store that lags, and was replaced.

**The cost.** None.
