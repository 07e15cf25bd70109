# `resume` took a directory under a mount point for the shared one

Date: 2027-01-06. Status: fixed.

**Found by** a developer, by reading the code, and confirmed in the simulator.

**How it showed.** A leader without the mount of `--checkpoints` resumed a job if the job's directory lay under its mount point, where an earlier build may have left it. If anything else lay there, and the job had saved nothing, it made that directory.
A worker on that machine could then save checkpoints on one local disk.

**Cause.** [The probe](leftovers-hide-a-missing-mount.md) was made only for new and restored jobs.

**Fix.** Every admission probes, if the leader finds the job's directory or anything beside it.

**Tests.** In `CopiesTest`, `resumeWaitsWhileTheLeaderSeesADirectoryOfItsOwn` and `resumeMakesNoCheckpointDirectoryBesideWhatWasLeftUnderAMountPoint`.

**Cost.** One more question to up to nine workers for each `resume`, which was not measured. The leader must be able to make a directory in `--checkpoints` then, as it must for a new job.

**Affected.** Look for jobs' directories under the mount point of any controller that has led without the mount, and remove them.
