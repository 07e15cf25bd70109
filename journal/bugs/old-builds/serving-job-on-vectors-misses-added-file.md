# A serving job on vectors ignored an added file

Date: 2027-01-06. Status: fixed.

**Found** by a tester of [the same fix for batch jobs](kmeans-misses-file-added-before-recovery.md), as `serving-job-on-vectors-misses-added-file`.

**Cause.** Serving jobs were left out of that fix, for fear of stranding their updates. But a failed job keeps those, and every other kind of input fails it in this case.

**Fix.** A serving job on vectors lists its input again too. The error now says to put the input back and resume, where it said only to run the job again. A job that began with an earlier release keeps that release's rule.

**Test.** `ServingStateTest.addedFileOfVectorsFailsTheJobUntilItIsRemoved`.

**Cost.** One listing at each recovery.

**Affected.** Such a job's answers are those of its input as it was at the start.
