# `--attach` succeeded for a lost graph

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of 356f5e24.

**How it showed.** With no copy left it exited with 0, and `--rerun` ran nothing.

**Cause.** The client looked only at the copies of a table's live version.

**Fix.** The leader looks at all that the job saved, including a version with `--no-promote`. So does `resume` of a finished job.

**Test.** `RetriesTest.attachNoticesThatTheJobsOwnResultIsLost`, seen to fail with a leader that looks only at the live table.

**Cost.** None.
