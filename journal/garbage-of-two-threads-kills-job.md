# A job is still killed for garbage that outruns a collection

Date: 2027-01-06. Status: open.

**Found by** a tester of [the earlier fix](garbage-counts-as-memory-in-use.md), as `garbage-of-two-threads-kills-job`. Two jobs without `--memory` kept 100 MB each on a worker with 2 GiB and two threads, and one was killed in every run.

**Cause.** Each executor's heap may grow to nearly all of the worker's memory. `Executors.relievePressure` kills one as soon as their sum passes the limit, and garbage fills the heaps faster than a collection shrinks them.

**Tried.** Asking for collections from a quarter of the memory on, instead of three quarters. The case still failed in three runs of three, on busy cores.
Waiting for the collections to end was rejected without a trial: the heaps go on growing meanwhile, so the limit would no longer protect the machine.
What is left to try is to start a killed executor again with a heap that fits beside the others.

**Test.** `JobProcessesTest.jobsWhoseGarbageOutrunsACollectionAreNotKilledForIt`, which is expected to fail. The case itself depends on timing, so CI does not run it.

**Affected.** No results or stored data. The job can be resumed, and `--memory` bounds its heap.
