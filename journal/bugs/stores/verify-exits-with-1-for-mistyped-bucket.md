# `backup --verify` exited with 1 for a mistyped bucket

Date: 2027-01-06. Status: fixed.

**Who found it.** A tester of [the fix that caused it](s3-first-no-such-bucket-passes-for-empty.md), before it was released.

**How it showed.** It exited with 1, as for a failing store, where bad input gives 2 (`verify-exits-with-1-for-mistyped-bucket`).

**The cause.** Only `restore` turned the new error for a missing bucket into bad input.

**The fix.** Both commands do.

**The test.** CI runs the case. `BackupClientTest.mistypedBucketIsBadInputAndIsNotWaitedFor` covers `restore`.

**The cost.** None.
