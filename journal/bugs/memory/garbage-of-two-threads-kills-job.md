# A job was killed for garbage that outran a collection

Date: 2027-01-06. Status: fixed.

**Found by** a tester of [the earlier fix](garbage-counts-as-memory-in-use.md), as `garbage-of-two-threads-kills-job`. Two jobs without `--memory` kept 100 MB each on a worker with 2 GiB and two threads, and one was killed in every run.

**Cause.** Each executor's heap may grow to nearly all of the worker's memory. The worker killed one as soon as their sum passed the limit, and failed its job. Garbage fills the heaps faster than a collection shrinks them.

**Tried first.** Asking for collections from a quarter of the memory on, instead of three quarters. The case still failed in three runs of three, on busy cores.
Waiting for the collections to end was rejected without a trial: the heaps go on growing meanwhile, so the limit would no longer protect the machine.

**Fix.** The executor is killed as promptly as before, but starts again with a heap that fits beside the others. That counts against neither the job nor the machine.
Each such heap is smaller than the last, so a job that truly does not fit still fails. If it runs out once the other jobs have ended, it gets the whole heap back.

A serving job is given a smaller heap only if it takes more than an equal share, and the new heap is twice what it has steadily used. If that proves too small, it gets the whole heap back, and batch jobs make room.

A job that keeps more than an equal share [could still fail](job-that-fits-fails-for-a-neighbours-garbage.md).

**Tests.** In `JobProcessesTest`, `jobsWhoseGarbageOutrunsACollectionAreNotKilledForIt`, `jobsWhoseGarbageFillsTheirHeapsAtOnceAreNotFailedForIt`, and those about a reduced heap. Two others check that a job which does not fit starts again exactly once, where its memory lies outside the heap. One that lacks heap may also [borrow](job-that-fits-fails-for-a-neighbours-garbage.md), and a tester saw five restarts. The tester's case was not kept, and has been written again from its description.

**Cost.** A recovery for each new heap, even for a serving job, and a job that does not fit fails that much later. Processes have a new cause of exit, which is not stored. **Affected:** no results or stored data.
