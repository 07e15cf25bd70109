# A drain waited for the end of a batch job that had spilled

Date: 2027-01-10. Status: fixed.

**Found by** an independent check of 0.4.0, as `drain-waits-for-the-end-of-a-spilled-job`. A job with `--checkpoint-every 0` moved off a drained worker, but the drain never returned.

**Cause.** A restore reads sorted runs in place, and keeps their files until a checkpoint reports that workers have their own copies. Only serving jobs took one for that purpose.

**Fix.** A batch job does too, while it keeps a file on a worker that is leaving.

**Cost.** A checkpoint every 2 s at most, until the runs have been copied.

**Test.** `DrainBesideOpenedRunsTest.workerOfABatchJobThatTakesNoCheckpointsCanBeDrained`.
