# With much metadata and a slow network, no leader was ever established

Date: 2027-01-06. Status: fixed.

**Found by** the independent review of 13fc7636, as `large-metadata-never-elects`: 100 MiB of metadata at 150 Mbit/s.

**Cause.** After each election every follower takes a snapshot from the leader ([why](../../decisions/old-disks.md)), and had 5 s for that, whatever its size.

**Fix.** A would-be leader waits for as long as its snapshots advance. After the last byte, and on each socket, it allows 5 s and one more for every 4 MiB. The steps before that still have 5 s.

**Test.** `EmbeddedEnsembleIT.aLeaderWaitsForSnapshotsThatAreSlowButAdvance`. In the case, the cluster answers 14 s after its leader is killed.

**Cost.** A member that pauses in the middle of an election is waited for longer: up to 42 s with 128 MiB of metadata, and 10 s with little. No data or result was affected.
