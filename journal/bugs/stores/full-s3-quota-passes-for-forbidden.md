# A full bucket passed for a forbidden one

Date: 2027-01-10. Status: fixed.

**Found by** an independent check of the stores. Ceph says `403 QuotaExceeded`, and the job failed after 15 s instead of waiting.

**Cause.** Answers were told apart by their status alone. Likewise only 403 meant that uploads cannot be listed, so a store that answers 501 failed every commit.

**Fix.** `S3Key.translate` goes by the error's code first: those for lack of room, a damaged upload or a wrong clock are outages with any status. 405 and 501 also mean that uploads cannot be listed.

**Test.** `S3FilesTest.fullBucketIsAnOutageWhateverItsStatus` and `storeThatCannotListUploadsStillDiscards`, which fail without the fix, and the case of this name.
