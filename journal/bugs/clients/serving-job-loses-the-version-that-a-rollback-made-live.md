# A serving job lost the version that a rollback made live

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of 356f5e24.

**How it showed.** The job failed for good at a worker's next restart.

**Cause.** That of [its batch twin](job-loses-the-version-that-a-rollback-made-live.md).

**Fix.** The same.

**Test.** `PinnedVersionsTest`, seen to fail without the fix.

**Cost.** None.
