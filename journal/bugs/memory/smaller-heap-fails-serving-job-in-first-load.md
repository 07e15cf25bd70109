# A job with a reduced heap failed, though it could have had the whole heap

Date: 2027-01-06. Status: fixed.

**Found by** a tester of [the fix that reduces heaps](garbage-of-two-threads-kills-job.md), as `smaller-heap-fails-serving-job-in-first-load`. A serving job's heap was reduced during its first load, and the job was refused as too large.

**Cause.** A worker gives the whole heap back when its executor lacks memory. But a graph's first load is checked in the driver, which saw the reduced heap, and failed the job before any executor lacked anything.
Also, a batch job got its whole heap back only once it was alone. A small job that stayed kept it reduced, though the large one had ended.

**Fix.** The driver checks against the whole heap, and leaves a reduced one to the executor's own check. A batch job that runs out gets its whole heap back if any job that it made room for has ended.

**Tests.** `JobProcessesTest.firstLoadThatOutgrowsItsShareGetsMore` and `jobWithAReducedHeapGetsAllOfItOnceTheJobThatItMadeRoomForHasEnded`.

**Cost.** A batch job whose reduced heap is too small fails later in its load; not measured. **Affected:** no release, results or stored data.
