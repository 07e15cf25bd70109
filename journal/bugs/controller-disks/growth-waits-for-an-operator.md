# A cluster that had just grown waited for an operator

Date: 2027-01-10. Status: fixed, before any release.

**Found by** `ControllersIT.threeSayWhatTheySurviveAndGrowUnderLoadWithoutARestart`, in about one run of twenty. No disk had been lost.

**A wrong guess:** that `status` listed five controllers before `DiskRecorder` had written their ids, and that the next kill then left too few. With each new id and each doubt logged, 4 of 40 runs failed, all alike, and before that kill.

**Cause.** A member that joins takes the leader's snapshot, which replaces its logs. Only the next write begins a log. `DiskId` took a snapshot without a log for a disk whose logs had been deleted, and gave it a new id.
A growth restarts ZooKeeper on every member, here 100 to 200 ms after the third had rejoined. The records then named two of five disks, so the first leader of the five waited. A power loss just after two members had joined would have done the same to three.

**Fix.** A file says that no log is expected yet, until there is one. The id also outlasts a write that a leader had begun when it died, if a later term has settled that (`Ancestry.accountsFor`). See `DataDirectoryTest`.

## A wrong answer beside it

Reading that code showed another bug, which `good-disks-put-back-vouch-for-older-records` then showed on real processes. Two good disks are put back beside a third whose records are older, and whose epoch has risen meanwhile. The third wins.
The two get new ids, as they should. But each had caught up "from a majority of the known disks", since the leader's log reached beyond theirs, and so vouched for it. Until a worker came that knew better, an accepted job did not exist.

A disk now counts as a source only if the records that came from the leader account for the version that it had. `takeover.pml` could not show this: in it the longest history always wins.
