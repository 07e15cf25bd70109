# A copy of a cluster deleted the original's checkpoints

Date: 2027-01-09. Status: fixed in part, and the rest [later](../copies/copy-for-trying-the-upgrade-destroys-the-original.md).

**Who found it.** An independent check of the operator's tools.

**How it showed.** A stopped cluster's directory was copied, and the copy was started once. The original's job then failed.

**The cause.** Both have the same records, so each sweeps the same directories in `--checkpoints` and `--store`.

**The fix.** A controller notes where its state directory is, and refuses to start elsewhere while that one is still there. An owner's mark in the shared directory would not do: a copy cannot be told from a move by it. For that reason a copy on another machine is still not noticed, nor is one of a directory that this release has never run in (`copy-for-trying-the-upgrade-destroys-the-original`). Release 0.2.0 leaves no trace of its path in a stopped cluster. Searching the neighbouring directories could not tell which is the copy, and would refuse to upgrade a cluster that lies beside its own backup.

**The test.** `StateDirectoryTest.copyIsRefusedUntilItsOriginalIsGone`. It calls the new check, so only the case was seen to fail without the fix.

**The cost.** To move a controller by copying, remove or rename the original.
