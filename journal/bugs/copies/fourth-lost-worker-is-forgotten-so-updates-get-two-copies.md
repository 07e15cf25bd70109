# A fourth lost worker was forgotten

Date: 2027-01-10. Status: fixed.

**Found by** an independent check of 0.4.0, as `fourth-lost-worker-is-forgotten-so-updates-get-two-copies`. Of six workers four were lost, and three of those drained. Updates were then acknowledged on two disks.

**Cause.** `Membership` remembered only three lost workers, and took the names that it had for the cluster's size.

**Fix.** A lost worker is remembered until it is drained, or another has taken its place.

**Cost.** The record has a name for each lost worker. A cluster that is to shrink below three must drain them all.

**Tests.** `MembershipTest.everyLostWorkerCountsUntilItIsDrainedUnderAnyLeader`, and `LostWorkersTest.firstOfFourLostWorkersStillCountsOnceTheOthersAreDrained`.
