# A job that keeps more than an equal share can fail for another's garbage

Date: 2027-01-06. Status: open.

**Found by** a tester of [the fix that reduces heaps](garbage-of-two-threads-kills-job.md). On a worker with 2 GiB, two jobs without `--memory` kept 1,000 and 100 MiB, and made garbage. The large one ran out of memory in 4 of 11 runs. a984cfef has the bug too.
Once it happened to one of two serving jobs, after that had got its whole heap back.

**Cause.** A reduced heap is at most an equal share, or what the others' garbage leaves. If the large job is evicted first, that is too little, and the small job's heap is never reduced.

**Why it is open.** The worker knows what an executor takes, but not how much of that is garbage. Reducing the other job's heap on a guess could fail that job instead. No fix has been tried.

**Test.** `JobProcessesTest.jobThatKeepsMoreThanAnEqualShareDoesNotFailForAnothersGarbage`, which is expected to fail. It does not cover serving jobs.

**Affected:** no results or stored data. Resume the job, and give jobs `--memory`.
