# A job whose commit met a later file could be neither cancelled nor run again

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of resumed commits. After "appeared while the job ran", `cancel` said to resume the job, and `--attach --rerun` failed as `resume` did.

**Cause.** Both ask `OutputDirectory.isGivenUp`, which knew only the changes that end a commit for good.

**Fix.** It also holds while a file is in the way. Moving that away and resuming still works.

**Test.** `OutputDirectoryTest.commitMayBeGivenUpOnlyWhileAFileIsInItsWay`, seen to fail without the fix, and the case of this name.

**Cost.** Cancelling such a job drops its staged files, and leaves those that it had moved without a `_SUCCESS`.
