# A resumed job replaced a newer column

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of 356f5e24.

**How it showed.** `resume` of Monday's job exited with 0, and replaced or deleted Tuesday's columns.

**Cause.** The check took the columns from the text of `--into`, and for `--keep` looked only at the base.

**Fix.** The cluster records [what a job reads and writes](../../decisions/reads-and-writes.md). A base replaces every column, and a resumed job is checked again at its commit.

**Test.** `RetriesTest.resumedJobLeavesALaterJobsColumnAlone`, seen to fail without the fix.

**Cost.** A small entry for each job and version, and one more write at a commit. A job that does not declare its fields is refused only at its end.
