# On S3, a repeated request could have a job refused

Date: 2027-01-06. Status: fixed.

**Found by** a developer, by reading the code. A job's bin is made by [a multipart upload](s3-late-put-gives-up-a-commit.md). If its last request is sent twice, the second may find the upload ended while the store is still making the object. The job was then refused as bad input.

**Cause.** `Tombstone.make` looked for the object only once.

**Fix.** It looks for about five seconds. If there is still none, that counts as a failure of the store, so the leader tries again with another claim.

**Test.** `S3FilesTest.binIsMadeThoughItsUploadEndsBeforeItCanBeSeen`.

**Cost.** None otherwise.

**Affected.** No release, and no results.
