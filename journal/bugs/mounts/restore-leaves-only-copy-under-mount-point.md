# A restore succeeded with its only copy under an empty mount point

Date: 2027-01-06. Status: fixed.

**Found by** a tester of the operator's tools. One machine had the leader and a worker, and lacked the mount of a `--checkpoints` that was still empty. `restore` on that machine exited with 0, but only that worker could copy the files, to its own disk. The job never answered, and its data depended on that disk once the backup was deleted (`restore-leaves-only-copy-under-mount-point`).

**Cause.** [The probe](leftovers-hide-a-missing-mount.md) objected only if the workers found other files in `--checkpoints`.

**Fix.** A restored job is admitted only once most workers see the probe. Otherwise the restore fails after 150 s, or when the mount arrives and hides its files.

**Test.** `ServingStateTest.restoreIsRefusedIfOnlyTheLeadersMachineHasItsFilesAndTheStoreIsEmpty`.

**Cost.** A restore with a path for `--checkpoints` fails if most workers lack that mount for 150 s. If most of them are on the leader's machine, a missing mount still cannot be told from a local directory.

**Affected.** Keep the backup of a restored job that does not answer, and look under the mount point of the machine on which `restore` ran.
