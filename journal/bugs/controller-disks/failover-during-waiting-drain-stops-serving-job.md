# A failover during a drain that waits stops a serving job

Date: 2027-01-07. Status: fixed since, by [recorded states of a drain](../../decisions/job-fate.md#drains).

**Who found it.** A tester of the fixes to `drain`. 39fadd69 has it too.

**How it shows.** A job needs two workers, and the drain of one of its last two waits. After a failover the job waits for workers until one is added, or the drained one restarts. Nothing is lost.

**The cause,** by reading. An epoch keeps a drained member that it cannot spare, but a new epoch takes no drained worker.

**Why it is open.** No fix was tried. As [in a related bug](inherited-waiting-drain-stops-saving.md), a new leader cannot tell whether that drain has ended.

**The test.** The case `failover-during-waiting-drain-stops-serving-job` is expected to fail.
