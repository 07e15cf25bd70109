# The controllers' true state was refused once a new worker had followed an empty one

Date: 2027-01-06. Status: fixed.

**Found by** a tester of the [check by lineage](restarts-defeat-rollback-check.md), which caused it, as `state-put-back-is-refused-for-a-new-worker`. A controller started once without its volume, and a new worker followed it.
With the volume back, the leader stopped because of that worker, and advised erasing the workers' state.

**Cause.** What the worker had seen was not in the true store's lineage, although the empty store had never held anything.

**Fix.** A store tells workers revision 0 until it first holds a job, a table, a revocation or a drain, and such a version of an earlier term stops no leader.
If the stray store did hold something, the leader still stops, and its message now says that stopping or erasing that one worker is enough.

**Test.** `ControllerDisksTest.aWorkerThatFollowedABlankStoreDoesNotStopTheTrueOne`.

**Cost.** Format 6 has one more entry, `blank`. No release had the bug.
