# `restore` waited for a mistyped bucket in `--checkpoints`

Date: 2027-01-07. Status: fixed.

**Who found it.** A tester of [the fix for denied buckets](s3-denied-head-leaves-old-parts.md), which caused it.

**How it showed.** `restore --checkpoints s3://mistyped/x` waited for its whole `--timeout`, where it used to be refused at once.

**The cause.** Its first request makes a directory, and the denial of that passed for a failing store.

**The fix.** A listing decides which it is, as it does after a denied HEAD.

**The test.** `S3FilesTest.directoryInAMistypedBucketIsRefusedAsAListingIs`.

**The cost.** None.
