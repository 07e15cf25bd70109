# A job that kept more than an equal share failed for another's garbage

Date: 2027-01-06. Status: fixed.

**Found by** a tester of [the fix that reduces heaps](garbage-of-two-threads-kills-job.md). On a worker with 2 GiB, two jobs without `--memory` kept 1,000 and 100 MiB, and made garbage. The large one ran out of memory in 4 of 11 runs. a984cfef has the bug too.
Once it happened to one of two serving jobs, after that had got its whole heap back.

**Cause.** A reduced heap is at most an equal share, or what the others' garbage leaves. If the large job was evicted first, that was too little, and the small job's heap was never reduced.

**Tried first.** Going by what the other job steadily takes. On real processes, a heap that holds 100 MiB and churns still counted as about 700, however often it was shrunk, so the large job failed as before.

**Fix.** An executor that has been asked to shrink its heap reports what survived the collection. A job that would fail for its reduced heap instead *borrows* half of the memory that no job is known to need, up to three times.
The lenders share the other half, and one starts again with a smaller heap only if it takes more while memory is short. A job with `--memory` lends nothing, and a serving job keeps room for twice what it holds.

A lender may need more later. It can then borrow in its turn. If too little is left, it gets its whole heap back and the first borrower fails, which is the job that failed before.

**Tests.** `JobProcessesTest.jobThatKeepsMoreThanAnEqualShareDoesNotFailForAnothersGarbage` and the three after it.
The tester's case was not kept. Written again as `job-that-fits-fails-for-a-neighbours-garbage`, with 1,200 MiB, it failed in three runs of three on 705956eb, and held in five of five with the fix.

**Cost.** A job that does not fit fails up to three recoveries later. Each loan can cost a lender that makes garbage a recovery, even if it serves. Three loans reach about seven eighths of the spare memory, so jobs that only just fit together still need `--memory`.
An executor sends its worker one new message, which is not stored. **Affected:** no results or stored data.
