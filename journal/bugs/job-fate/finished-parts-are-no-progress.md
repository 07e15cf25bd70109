# Finished parts of the output did not count as progress

Date: 2027-01-09. Status: fixed.

An independent check of 356f5e24 found it. Six kills of executors in one output pass failed the job, although each attempt kept more parts.

**Cause.** Only new rounds and the first load counted. Nor did work count that had to be done again: rounds after `checkpoint_lost`, and a reload after deaths.

**Fix.** Workers report how many receipts they have found or written, and more than before on the same checkpoint is progress. Rounds count anew once the checkpoint has gone back. A kill is excused if its attempt had reloaded more than any since the last death.

**Test.** `OutputFaultsTest.killsWithFinishedPartsBetweenThemNeverFailAJob` and `GivenUpCheckpointTest.repeatedRoundsAreProgress`. Both were seen to fail without the fix. The rule for reloads has no test of its own.

**Cost.** A job that is bound to fail may take more attempts first. Parts that are finished after a worker's last heartbeat count only when the next attempt finds them.
