# A retry with `--attach` replaced a newer column

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of 356f5e24.

**How it showed.** A scheduler's retry of a failed `graph-load`, or of PageRank with sets of seeds, put older values back.

**Cause.** That of [`resume`](resumed-job-replaces-a-newer-column.md), which `--attach` uses.

**Fix.** The same.

**Test.** `RetriesTest.resumedJobLeavesALaterJobsColumnAlone`, seen to fail without the fix.

**Cost.** The same.
