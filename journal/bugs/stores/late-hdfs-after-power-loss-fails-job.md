# A short outage used up a job's attempts

Date: 2027-01-06. Status: fixed.

**Found by** the independent review of 13fc7636, as `late-hdfs-after-power-loss-fails-job`, `leader-cannot-start-driver-fails-service`. A store that came up a minute late, or three seconds in which no JVM could start, failed a job for good.

**Cause.** Attempts were counted, and followed each other within seconds.

**Fix.** An outage is measured in time. A batch job waits 30 minutes, or 150 s before its first load is done, and a serving job without end. A driver that ends before it is ready is an outage. An `IOException` from the job's own code is still counted.

**Test.** `JobFateTest`: `storeThatIsDownForMinutesIsWaitedFor` and `servingJobWaitsForADriverThatCannotStart`.

**Cost.** A batch job whose store never returns, or whose disks are all full, fails after that time instead of 15 s. **Affected:** no results or stored data.
