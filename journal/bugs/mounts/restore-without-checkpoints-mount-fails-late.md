# A restore from a machine without the mount of `--checkpoints` fails late

Date: 2027-01-06. Status: fixed by [recording the identity of file systems](../../decisions/file-system-identity.md).

**Found by** reading the code, and shown by a tester.

**How it shows.** `restore --checkpoints` makes the job's directory, in this case under an empty mount point. No worker sees it, so nothing is copied, and the command gives up after its `--timeout` of 300 s. Nothing is lost.
Its progress showed only a missing file. It now says that a worker cannot see the directory, and that both need the same mount.

**Why it stays.** To the leader this looks like workers whose mounts are late, which a restore is meant to wait for.
Making the directory again once the mount is there would let the restore go on, but would leave the first one under the mount point, where it could later [pass for the shared one](leftovers-hide-a-missing-mount.md).

**The test.** `ServingStateTest.restoreFromAMachineWithoutTheCheckpointsMountFailsAtOnce` shows it.
