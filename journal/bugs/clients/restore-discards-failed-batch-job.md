# `restore` discarded the checkpoint of a failed batch job

Date: 2027-01-06. Status: fixed.

**Found by** a developer, by reading the code. A restore under the name of such a job took its place, though it promises to replace nothing.

**Cause.** It checked the name as `run` does, which may replace any job that can be computed again.

**Fix.** It refuses the name of a failed job that has a checkpoint or has begun its commit.

**Test.** `ServingStateTest.restoreDoesNotDiscardTheCheckpointOfAFailedBatchJob`.

**Cost.** Such a job must be cancelled first. **Affected:** a batch job that was replaced so had to be run again.
