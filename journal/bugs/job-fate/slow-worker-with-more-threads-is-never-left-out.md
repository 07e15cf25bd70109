# A slow worker with more threads than the others was never left out

Date: 2027-01-06. Status: fixed.

**Who found it.** A tester of the change that caused it, 60f62252, before that was released.

**How it showed.** Of three workers with 8, 1 and 1 threads, the first was throttled. It was never named, and rounds took twice as long as on a984cfef (`slow-worker-with-more-threads-is-never-left-out`).

**The cause.** That change tolerated more waiting for a worker with more threads, supposing that it does more of the work. But partitions are not given out by threads.

**The fix.** The change was undone, with its test.

**The test.** `JobHealthTest.slowWorkerIsLeftOutThoughItHasMostOfTheThreads`.

**The cost.** None.
