# A jar that fitted only the leader's disk stopped the cluster

Date: 2027-01-06. Status: fixed.

**Found by** a developer, by reading [an earlier fix](refused-jar-fills-controllers-disks.md); `jar-that-fits-only-the-leader-stops-the-cluster` shows it.

**Cause.** A controller kept the part of a jar that did not fit for as long as the leader listed that jar, and the leader lists one from when a client offers it. With both standbys full nobody could lead, so no later list came.

**Fix.** The list says which jars are only offered. The part of such a jar is deleted as soon as its write fails, and it is fetched again only after 10 s.

**Test.** `JarsTest.aJarThatFitsOnlyOnTheLeadersDiskLeavesTheOthersFreeWhileItsClientWaits`.

**Cost.** The list has a new field. Each attempt still fills the disk for a moment, which can cause an election. **Affected:** no results.
