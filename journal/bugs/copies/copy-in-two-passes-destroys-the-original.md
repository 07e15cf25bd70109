# A copy of a 0.2.0 cluster, made in two passes, deleted the original's checkpoint

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of [the rule for copied clusters](../../decisions/forks.md). It ran rsync once while the cluster ran, and once after it had stopped, and started the copy with the new release.

**Cause.** The state of 0.2.0 counted as copied if its stamp was younger than its last transaction. The second pass skips the unchanged stamp.

**Fix.** A log that was changed after its last transaction shows a copy too.

**Tests.** `EarlierCopyTest.youngStampOrCopiedLogShowsACopyForGood`, and the case of this name.
