# A leader that died as its store was renamed fenced its own cluster

Date: 2027-01-10. Status: fixed.

**Found by** an independent check of the operator's tools. The setting went from `s3a://` to `s3://`, and the leader was killed just after it had claimed the records under the new name. The cluster halted for good, as if another had been started from them.

**Cause.** The next leader looked at the former store first, and found there a later owner that the records did not name yet.

**Fix.** A leader claims the new store first, and then looks at the former. If that is the same one, its last owner is the leader's own claim.

**Cost.** A replaced cluster that is given another store leaves an empty owner's file there before it halts.

**Tests.** The case `leader-that-dies-as-its-store-is-renamed-fences-its-own-cluster`.
