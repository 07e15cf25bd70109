# A reused executor outgrew an ordinary memory budget

Date: 2027-01-10. Status: fixed.

**Found by** an independent check of the main job, on 0.4.0. Of the same small jobs in turn under `--memory 500m`, the 11th to the 23rd failed for good.

**Cause.** An executor is reused with all that it holds off the heap, which grew from job to job, and the job that was running when that passed the budget was blamed.

**Fix.** A process that has run an earlier job and is ended for memory off the heap counts as resized, so its job recovers in another. Only a process of its own fails a job. Executors also have the C library return freed memory every two seconds.

**Test.** `JobProcessesTest.aJobIsBlamedForMemoryOffTheHeapOnlyInAProcessOfItsOwn`, and the case of this name.

**Cost.** A job that really leaks may recover once before it fails. **Affected:** no result.
