# After a drain, a job's own lack of memory was waited for

Date: 2027-01-06. Status: fixed.

**Found by** a tester of [the fix that caused it](short-pause-fails-job-that-fills-memory.md), as `own-memory-bug-waits-after-a-drain`. A job lost a worker to a drain, ran well, and then asked for far too much memory.
It waited for its workers for 30 minutes, or without end if it served.

**Cause.** `Room` remembered the most heap that the job had had, and never lowered it.

**Fix.** Once a job has finished a new round without its drained workers, those no longer count as room that may return. A job that does not fit right after a drain still waits.
The message of that wait now says how many workers to add, which a developer had missed when reading the code.

**Test.** `JobFateTest.jobThatOutgrowsItsWorkersAfterADrainFailsAtOnce`, and others there for the waits that remain.

**Cost.** A job that outgrows its workers during a rolling restart fails, and must be resumed. [New leaders](../controller-disks/new-leader-waits-for-drained-worker.md) were mended later.
**Affected:** no results or stored data.
