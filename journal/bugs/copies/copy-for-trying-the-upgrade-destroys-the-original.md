# A copy of a cluster of 0.2.0, or one on another machine, destroyed its original

Date: 2027-01-09. Status: fixed.

**Who found it.** An independent check of the first fix for copied clusters.

**How it showed.** A stopped cluster was copied, and the copy was started with the new release. The original's job then failed, and its updates were lost.

**The cause.** Both have the same records, so each swept the same directories in `--checkpoints` and `--store`. The first fix refused only a copy that could see its original.

**The fix.** Such a cluster is [a fork](../../decisions/forks.md), and deletes only the files that it has written itself.

**The test.** `CopiedClusterTest`, seen to fail without the fix, and `EarlierCopyTest`, which calls new code.

**The cost.** A cluster that is moved by copying, or whose controllers are all put back from a backup, never deletes the shared files that it had then. It writes them once more. Each segment takes four bytes more in a manifest.
