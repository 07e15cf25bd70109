# A move waited for a checkpoint that needed the move

Date: 2027-01-06. Status: fixed.

The independent review of 13fc7636 found it: `move-waits-for-stuck-checkpoint`, `serving-job-stalls-beside-three-good-disks`, and the simulator's seeds 2854725 and 9003201989. A job kept a slow worker, or did not take in a new one, for as long as its checkpoint was stuck.

**Cause.** A move was called off while the checkpoint was stuck, and a rollback was ruled out. A checkpoint that waited for several hung disks did not even count as stuck, so the move held up all rounds.

**Fix.** [Any worker can hold a copy](../copies/one-copy-on-four-workers.md), so a checkpoint no longer needs a newcomer to be a member, and [hung disks are noticed](../copies/two-hung-disks-stop-service.md). A serving job makes any move without its stuck checkpoint after 3 s, since it has acknowledged nothing that is unsaved. A batch job rolls back to leave out a slow worker when that is quicker, stuck or not.

**Tests.** `StuckMoveTest`, and `CopiesTest.restartedWorkerLetsAJobGoOnBesideAFullDisk`.

**Cost.** A batch job may repeat rounds where it used to crawl on. No earlier result is affected.
