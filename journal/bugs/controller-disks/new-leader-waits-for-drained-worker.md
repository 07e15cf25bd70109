# A new leader waited for a drained worker that had stopped

Date: 2027-01-06. Status: fixed.

**Found by** a developer, by reading the code. A job that truly ran out of memory then waited for 30 minutes, or without end if it served, instead of failing.

**Cause.** Only the number of a job's earlier workers was recorded, so [a drained one](../memory/own-memory-bug-waits-after-a-drain.md) that had stopped looked like a dead one.

**Fix.** Once one of the workers with which a job had the most room is drained, the leader records them in the entry `most-room-ID`, and keeps that up to date.

**Test.** `JobFateTest`: `newLeaderDoesNotWaitForADrainedWorkerThatHasStopped` and `newLeaderWaitsForADeadWorkerThoughADrainedOneHasStopped`.

**Cost.** A few more writes for each drain. The entry is optional, has the type of `owners-ID`, and is ignored by earlier builds, so the format's number stays. A drain under an earlier build has no such record. **Affected:** no results or stored data.
