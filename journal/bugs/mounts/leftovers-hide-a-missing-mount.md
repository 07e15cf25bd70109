# What was left under a mount point hid that the leader lacked the mount

Date: 2027-01-06. Status: fixed.

**Found by** a developer, by reading the code.

**Cause.** [The leader asks the workers](checkpoint-directory-under-empty-mount-point.md) about a directory in which it finds nothing. If anything lay in `--checkpoints` on its own disk, it did not ask, and made the new job's directory there.
A `restore` that was run on the leader's machine made such a directory too. A worker on that machine could then save checkpoints on one local disk.

**Fix.** Before it admits a restored job, or a new one beside other entries, the leader makes a directory whose name ends in `.mount-probe`, asks the workers about it, and deletes it.
If most of them find files in `--checkpoints`, but not the probe, it waits as for a missing mount. A restore whose directory the leader does not see at all was refused already.

**Tests.** `CopiesTest.newJobMakesNoCheckpointDirectoryBesideWhatWasLeftUnderAMountPoint` and `ServingStateTest.restoreWaitsWhileTheLeaderSeesADirectoryOfItsOwn`.

**Cost.** One more question to up to nine workers for each such job, which was not measured. A leader that dies at that moment may leave the probe, which can be deleted.
As before, a missing mount cannot be told from a `--checkpoints` that is still empty on the workers.

**Affected.** Look for jobs' directories under the mount point of any controller that has led without the mount.
