# A copy of a cluster withdrew the original's claim on an output

Date: 2027-01-09. Status: fixed.

**Who found it.** A developer, by reading the code.

**How it showed.** The copy cancelled a serving job, and the original's job failed because its staging directory was gone.

**The cause.** Both jobs had one claim, and a job that stops removes its own.

**The fix.** A [fork](../../decisions/forks.md) records the claims that it inherits, and leaves them unless it has begun to commit there.

**The test.** `CopiedClusterTest.copyThatCancelsAJobLeavesTheOriginalsClaimOnItsOutput`, which failed without the fix.

**The cost.** After a move by copying, the staging directory of a cancelled job stays until the next commit to that output.
