# A restored job that no longer served was recomputed from nothing

Date: 2027-01-09. Status: fixed.

An independent check of 356f5e24 suspected it from the code, and the simulator showed it. A job was restored with code that declares no service. When its holders stayed away, it started again on empty tables.

**Cause.** Whether a checkpoint could be given up was decided by the job's present code, and not by where its tables came from.

**Fix.** A restore is recorded, and `JobMetadata.isIrreplaceable` decides. Such a job waits for its holders, and an upgrade keeps its checkpoint. One that 356f5e24 restored has no such record, so the upgrade recognises it by the cause of its first recovery, by a saved input, or by the services in its recorded declarations. The test covers the first of these. None remains if the job has no input and either has had over 1,000 rare events since, or was stopped between its first load and the writing of that recovery.

**Test.** `GivenUpCheckpointTest.restoredJobThatNoLongerServesIsNotRecomputed`. It was seen to fail without the fix.

**Cost.** Such a job waits for lost disks as a serving job does. Its checkpoints may still be erasure-coded.
