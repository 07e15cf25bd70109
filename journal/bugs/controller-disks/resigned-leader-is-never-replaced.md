# A leader that resigned beside a standby with a hung disk was never replaced

Date: 2027-01-06. Status: fixed.

**Found by** a tester of the [fix for a leader's hung disk](hung-disk-of-leader-stops-cluster.md), which caused it, as `resigned-leader-is-never-replaced`. Two disks hung together, and the leader's recovered. The two sound controllers then elected nobody until the third disk answered.

**Cause.** Resigning restarted the leader's member of ZooKeeper, which then distrusted its disk, and could not rule out that the hung standby had more. It also resigned although that standby could not have replaced it.

**Fix.** The leader now only gives up its quorum, and an ordinary election follows. It does so only if a majority of the others reports no problem.

**Test.** `EmbeddedEnsembleIT.leaderThatResignsStillMakesAMajorityWithOneOther`. No release had the bug, and the fix has no known cost.
