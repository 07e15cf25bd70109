# Workers that kept restarting or pausing starved a job

Date: 2027-01-06. Status: fixed.

**Found by** the independent review of 13fc7636, as `two-flapping-workers-starve-job`, `serving-job-starves-while-two-workers-restart`, `repeatedly-paused-worker-is-kept`. With most workers healthy, a job finished no round, saved nothing, or ran at the pace of the paused one.

**Cause.** Deaths left no record, and a restart cleared any other. A recovery waited for each new process afresh. A stopped process measures no wait for the processor, so short pauses were no evidence.

**Fix.** A job keeps its record by the worker's name, and repeated deaths and late heartbeats count in it. Once half of the executors are ready, a recovery waits a bounded time for the rest.

**Test.** `JobFateTest`: `workersThatKeepGoingAreLeftOut`, `recoveryDoesNotWaitForWorkersThatKeepRestarting` and `workerThatKeepsPausingIsLeftOut`.

**Cost.** A worker that dies twice in a minute, or starts slowly, joins later and by a move. Not measured. **Affected:** no results or stored data.

**A second cause.** The serving case still had gaps of 11 to 39 s. Only a cluster of 16 or more did without a restarted worker whose executors were starting. A smaller one waited at least 4 s for them in each recovery,
and took in any that was ready by then, just before it died again. Now any cluster does without them, if the rest are half of it and enough for the copies and the tables. The longest gap fell from 11 s to 4 (one run each),
and `servingJobOnFewWorkersRecoversWithoutWaitingForARestartedOne` tests it.
