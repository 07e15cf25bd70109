# `--attach --rerun` resumed a commit that was given up

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of failed commits. Every retry failed with "run the job again", even with `--rerun`.

**Cause.** The leader's check for `--attach` looked at the output of finished jobs and of those that had failed before their commit, but not of those that had failed in it.

**Fix.** A commit that can no longer be finished makes the job outdated, by the test that `cancel` uses.

**Test.** `OutputOwnershipTest.failedCommitIsOutdatedOnceItIsGivenUpAndTheJobCanRunAgain`, seen to fail without the fix.

**Cost.** Attaching to such a job examines its directory once more.
