# On over 20 workers, one that returned stayed idle

Date: 2027-01-06. Status: fixed.

**Found by** the independent review of 13fc7636, as `returning-worker-is-never-taken-in`. A running job never took it in.

**Cause.** Newcomers had to add 5%.

**Fix.** That threshold is gone. They still wait until doing without them has cost as much as the move.

**Test.** `JobFateTest.oneReturningWorkerIsTakenInOnALargeCluster`.

**Cost.** A long job on a large cluster makes more moves. Not measured. **Affected:** no results or stored data.
