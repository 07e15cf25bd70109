# Two kinds of copy passed for the original

Date: 2027-01-09. Status: fixed.

**Who found it.** A developer, by reading the code.

**How it showed.** A cluster on a copy of the user's ZooKeeper deleted its original's checkpoints. A `cp -r` of a running cluster of 0.2.0 could too.

**The cause.** The user's ZooKeeper has no disks with ids. And a running cluster may log a transaction between the copying of its stamp and of its log, so the stamp did not look young.

**The fix.** Leaders record the addresses of the user's ZooKeeper, and begin a [fork](../../decisions/forks.md) if none is left. Earlier releases recorded none, so on such a ZooKeeper every upgrade begins one. A log that was written within 5 s is compared with the stamp by its first transaction.

**The test.** Two tests of an outside ensemble in `CopiedClusterTest`, and `EarlierCopyTest.copyIsKnownThoughATransactionCameBetweenItsStampAndItsLog`. All failed without the fix.

**The cost.** On the user's ZooKeeper, the files that are in `--checkpoints` and `--store` at the upgrade are written once more, and the old ones are never deleted.
