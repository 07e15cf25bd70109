# `cancel` accepts a failed commit while no machine has its mount

Date: 2027-01-06. Status: fixed by [recording the identity of file systems](../../decisions/file-system-identity.md).

**Found by** a developer, as what [an earlier fix](missing-mount-lets-cancel-give-up-a-commit.md) leaves. A job has failed in its commit, and no machine has mounted its output. `cancel` should refuse, but goes through, so the job cannot be resumed.

**Cause.** Every machine finds nothing there, just as if the user had removed the output. Such a job must be cancellable.

**Considered.** Refusing unless the output's parent has other files. That would refuse a user who removed the only output there, and still miss an output that is itself the mount point.

**Test.** `OutputOwnershipTest.aFailedCommitIsNotCancelledWhileNoMachineHasItsMount` is expected to fail. It also shows that the next job with that `--output` finishes the commit.

**Affected.** The output stays half moved until then, and has no `_SUCCESS`.
