# A state directory named `link/../x` was made in another place

Date: 2027-01-06. Status: fixed.

**Found** by a developer, by reading the code.

**Cause.** `StateDirectory.lock` shortened the path by its names alone, so a node's state could lie on another disk than its operator meant, and be missed by a backup.

**Fix.** It resolves the path [as a job's are](../input/dot-dot-after-symlink-names-another-directory.md). If only the place that earlier releases chose has a node's state, the node goes on using that and says so, since an upgrade must not give every node an empty disk.

**Test.** `StateDirectoryTest.dotDotAfterALinkLeadsWhereTheSystemSaysUnlessTheStateIsElsewhere`. **Cost:** none.

**Affected.** Such a node's state is where the path leads if `link/..` is left out.
