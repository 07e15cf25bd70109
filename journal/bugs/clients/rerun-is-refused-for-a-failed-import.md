# `--rerun` was refused for a failed import

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of 356f5e24.

**How it showed.** Once a later job had saved the graph, `--attach --rerun` exited with 1.

**Cause.** `--attach` and `resume` had different checks.

**Fix.** They share one. With `--rerun`, a resumed job may also replace what is found only at its commit.

**Test.** `RetriesTest.resumedJobLeavesALaterJobsColumnAlone`, seen to fail without the fix.

**Cost.** None.
