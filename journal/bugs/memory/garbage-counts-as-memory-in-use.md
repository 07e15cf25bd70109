# A job was killed for its garbage

Date: 2027-01-06. Status: fixed.

**Found by** the independent review of 13fc7636, as `garbage-counts-as-memory-in-use`. Two jobs without `--memory` kept 50 MB each, and one was killed for exceeding a worker's 2 GiB.

**Cause.** A worker that was short of memory asked its executors to shrink their heaps only every 5 s, and garbage swells a heap within one. An executor also ignored the request if little of its heap was in use just then, however large the heap was.

**Fix.** The worker asks again whenever an executor has grown by a thirty-second of the memory. The executor goes by the size of its heap. The limit at which a job is killed is unchanged.

**Test.** `JobProcessesTest.jobsWhoseGarbageSwellsTheirHeapsAreNotKilledForIt`.

**Cost.** Jobs that together take over three quarters of a worker's memory collect garbage more often; the time was not measured. They are still killed if they fill the last quarter before one collection ends. **Affected:** no results or stored data.
