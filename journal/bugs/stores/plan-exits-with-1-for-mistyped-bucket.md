# `plan` exited with 1 for a mistyped bucket

Date: 2027-01-06. Status: fixed.

**Who found it.** A tester of the connectors. It came with [a fix](s3-first-no-such-bucket-passes-for-empty.md).

**How it showed.** Bad input should give 2. `generate`, `table export` and `backup --to` also gave 1.

**The cause.** Each command had to recognise that error itself.

**The fix.** The command line does so for all.

**The test.** CI runs the case `plan-exits-with-1-for-mistyped-bucket`.

**The cost.** None.
