# Another job's unfinished output beside the input failed a recovery

Date: 2027-01-06. Status: fixed.

**Found** by a developer, by reading the code.

**Cause.** Every listing of an input refused a directory with `_staging-*` or `_temporary` and no `_SUCCESS`, also at a recovery and in a broadcast. So a fault failed a job if another happened to be writing to a directory that its glob searched.

**Fix.** Only the first load checks that. Later listings are compared with the first, which notices any file that has come.

**Test.** `ServingStateTest.uncommittedOutputThatAppearsBesideTheInputFailsNoRecovery`.

**Cost.** Batch jobs' input tables now reach their store through the same proxy as serving jobs' do. Not measured. **Affected:** no results.
