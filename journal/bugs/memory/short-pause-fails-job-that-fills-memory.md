# A job that had fitted failed for memory when workers were away

Date: 2027-01-06. Status: fixed.

**Found by** the independent review of 13fc7636, as `short-pause-fails-job-that-fills-memory`, `pause-fails-serving-job-for-memory`, `uneven-boot-after-power-loss-fails-job`, `small-worker-fails-running-job`, `resume-with-more-workers-never-fits`. A pause, a late boot or a small new worker failed a job for good, and `resume` on more workers failed again.

**Cause.** A recovery began on however few workers there were, and any lack of memory ended the job. Partitions were spread without regard to memory, and survivors kept all of theirs.

**Fix.** After a lack of memory the job spreads its partitions by each worker's room. If it has less heap than it has had, it waits for more (`Room`). A move gives a small worker a small share. `Retries` states the rules.

**Test.** `JobFateTest`: `jobThatFittedWaitsForItsWorkers`, `batchJobWhoseWorkersStayAwayFailsInTheEndAndResumesOnOthers` and `smallWorkerGetsAShareThatFitsIt`.

**Cost.** A job that leaks memory while a tenth of its workers are gone is taken to lack them: a batch job then fails after 30 minutes, and a serving job waits. The job finds that it does not fit by trying, once a minute. **Affected:** no results or stored data.
