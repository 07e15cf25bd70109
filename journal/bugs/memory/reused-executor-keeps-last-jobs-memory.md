# A reused executor kept the last job's memory

Date: 2027-01-06. Status: fixed.

**Found by** the independent review of 13fc7636, as `reused-executor-keeps-last-jobs-memory`. A job with a `ThreadLocal` and a large static field ran out of memory on its second run.

**Cause.** The threads that ran its kernels served the next job too. Their thread-local values kept the job's class loader alive, and with it every static field.

**Fix.** After a job from a jar, a driver or executor ends those threads. A shutdown hook or a registered JDBC driver holds a class loader too, so the process then measures its heap.
If over 32 MiB and a thirty-second of it is still in use after a collection, the process is replaced.

**Test.** `IsolationIT.whatAFinishedJobKeptTakesNoMemoryFromTheNext` and `LoopSchedulerTest.retiredThreadsEndAndLaterTasksGetNewOnes`.

**Cost.** Up to one collection between two jobs, and sometimes a new JVM; not measured. **Affected:** no results or stored data.

The review also saw 2 of 17 bundled jobs killed in reused executors with `--memory 448m`, and found no cause. That could not be repeated: over 16 graph jobs in a row, the executors levelled off at 368 MiB.
