# After a failed commit on S3, the repeated command was refused

Date: 2027-01-09. Status: fixed.

**Found** by an independent check of serving and stores. S3 went down while the old `_SUCCESS` was removed, and the next `kmeans --overwrite` found the directory "not empty".

**Cause.** An object is replaced by a tombstone before it is deleted. That passed for a marker, so the commit seemed not to have begun.

**Fix.** Only a marker that a job wrote spares the look for an interrupted commit, and a claim's tombstone is cleared before that is judged.

**Test.** `S3FilesTest.nextClaimFinishesACommitThatLeftATombstoneAsTheMarker`, seen to fail without the fix.

**Cost.** A few more requests when a job finds an old claim.
