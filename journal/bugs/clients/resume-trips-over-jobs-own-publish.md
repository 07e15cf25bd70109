# `resume` failed for a job with a `--publish` flag of its own

Date: 2027-01-06. Status: fixed.

**Who found it.** A tester of [the fix that caused it](resume-reports-success-without-its-table.md), before it was released.

**How it showed.** `resume` exited with 2 and "--publish needs a value" (`resume-trips-over-jobs-own-publish`).

**The cause.** The command read `--publish` from every job's arguments, but only a job with an output has Tessera's option of that name.

**The fix.** A flag without a value names no table. If a job's own option takes a value, `resume` of the finished job still takes that for a table that was dropped, as `--attach` does.

**The test.** `AttachTest.flagOfTheJobsOwnThatIsNamedPublishNamesNoTable`.

**The cost.** None.
