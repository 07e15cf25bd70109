# `cluster up` failed if a state directory was a symbolic link

Date: 2027-01-06. Status: fixed.

**Who found it.** A tester of the operator's tools.

**How it showed.** A worker's directory was moved to another disk, and linked back. After two minutes `cluster up` said that it did not join, and ended every node (`cluster-up-fails-for-linked-state-directory`).

**The cause.** A process records the real path of its directory, and the command looked for the link.

**The fix.** It resolves the link too.

**The test.** `ClusterUpIT.afterAStateDirectoryIsMovedAndLinkedBack`.

**The cost.** None.
