# An emptied S3 prefix passed for a missing mount

Date: 2027-01-06. Status: fixed.

**Found by** a tester of [the fix that caused it](leader-without-checkpoint-mount-floods-store.md), as `emptied-s3-prefix-passes-for-missing-mount`.
After every object under `--checkpoints` was deleted, the next update was acknowledged on top of them, and a worker's death just then lost it.

**Cause.** The leader took files for lost only if it could see their directory. On S3 that goes with its last object, and writes succeed without it.

**Fix.** Only a path can lack a mount. **Test:** `MissingMountTest`, and the case; the simulator has no object store.

**Cost:** none. **Affected:** no release had this form of [the bug](../copies/update-on-top-of-just-deleted-file-is-lost.md).
