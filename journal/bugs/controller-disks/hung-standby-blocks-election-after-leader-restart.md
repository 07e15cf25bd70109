# With a standby's disk hung, restarting the leader stopped the cluster

Date: 2027-01-06. Status: fixed.

**Found by** a tester of the controllers' disks, as `hung-standby-blocks-election-after-leader-restart`. Seventy seconds after a standby's disk had hung, the leader was restarted, and nobody led for as long as the disk hung.

**Cause.** The hung member went on telling the others its state. So they never [vouched for each other](../../decisions/old-disks.md), and the restarted one could not rule out that it had writes of its own.

**Fix.** A member whose disk has hung for 10 s gives no state. After 40 s more, the other two vouch for each other. A restart within that first minute still waits, as it does beside a silent member.

**Test.** `VoteGuardTest.aMemberWhoseDiskHangsGivesNoStateUntilItAnswers`.

**Cost.** As with a member that is long silent: if one of the two dies while the third's disk hangs, the cluster waits for it even once that disk answers. No data or result was affected.
