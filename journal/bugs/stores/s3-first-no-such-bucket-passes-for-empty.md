# "NoSuchBucket" still passed for an empty directory in a new process

Date: 2027-01-06. Status: fixed.

**Found by** a developer, by reading the code. [An earlier fix](s3-no-such-bucket-drops-input.md) doubted that answer only once the process had listed the bucket. A new leader or driver could thus take staged files for removed, and give up a commit.

**Cause.** The answer to a first listing was believed, so that a mistyped bucket would be reported as a missing file.

**Fix.** It is always an error, "no such bucket". `run` still refuses a new job with such a location as bad input, and `backup` and `restore` do not wait for it.

**Test.** `S3FilesTest.bucketThatIsDeniedNeverPassesForEmpty`.

**Cost.** A bucket that is really deleted looks like a failing store. Make it again to cancel a job that failed in its commit there, and to end the leader's attempts to remove that job's files.

**Affected.** A job whose store gave that answer wrongly may have failed, or left an output without `_SUCCESS`.
