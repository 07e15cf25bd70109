# One lost worker of ten failed a growing job for memory

Date: 2027-01-06. Status: fixed.

**Found by** a tester of the core, as `one-lost-worker-of-ten-fails-growing-job`. After one death, two workers held three partitions instead of two. The tables grew, one of those ran out of heap, and the job failed for good.

**Cause.** `Room` took a job that still had nine tenths of its heap to have outgrown the cluster. It compared sums, but a job runs out on its fullest worker.

**Fix.** The job also waits if the worker that ran out has more partitions than it would have with everyone back.

**Test.** `JobFateTest.workerThatRunsOutOfMemoryWithADeadOnesPartitionsFailsNoJob`.

**Cost.** A leak that shows first on such a worker is waited for too: 30 minutes by a batch job, and without end by a serving job. **Affected:** no results or stored data.
