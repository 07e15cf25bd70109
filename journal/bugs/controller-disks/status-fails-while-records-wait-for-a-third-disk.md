# While records waited for a third disk, `status` said that no controller was leading

Date: 2027-01-06. Status: fixed.

**Found by** a tester of the [fix for two lost disks](two-lost-controller-disks.md), which caused it, as `status-fails-while-records-wait-for-a-third-disk`: one controller and every worker were down.

**Cause.** A client finds the leader by a request whose answer waited behind the writes that were held up.

**Fix.** That answer now waits only for the fence, as the status itself does.

**Test.** `ControllerDisksTest.nothingIsAcknowledgedWhileNoThirdDiskIsThere`. No release had the bug, and the fix has no cost.
