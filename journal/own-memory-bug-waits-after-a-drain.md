# After a drain, a job's own lack of memory is waited for

Date: 2027-01-06. Status: open.

**Found by** a tester of [the fix that caused it](short-pause-fails-job-that-fills-memory.md), as `own-memory-bug-waits-after-a-drain`. A job lost a worker to a drain, ran well, and then asked for far too much memory.
It waits for its workers for 30 minutes, or without end if it serves, where 13fc7636 failed at once.

**Cause.** `Room` remembers the most heap that the job has had, and never lowers it, not even for a worker that was drained.

That fix stays, because the bug that it mended was worse: a short pause failed a job for good. This one loses nothing, and `status` says that the job waits for memory.
