# A job failed for full disks before it had tried the one with room

Date: 2027-01-06. Status: fixed.

**Who found it.** A developer, when another change shifted the timing of `JobFateTest.afterAllDisksWereFullTheJobFindsTheOneWithRoom`.

**How it showed.** In the simulator, most workers had full disks, and the input was too small for all to meet their error at once. The job failed after 150 s, though it could have run on another worker.

**The cause.** The job learns of such disks one attempt at a time, 10 s apart. That search counted as an outage.

**The fix.** The job goes on while each failure helps to rule a worker out, which holds twice for each. It still fails once every disk has.

**The test.** `JobFateTest.jobTriesEveryDiskBeforeItFailsForFullOnes`.

**The cost.** If every disk is full, a job with a tiny input can take up to 20 s for each worker to fail.
