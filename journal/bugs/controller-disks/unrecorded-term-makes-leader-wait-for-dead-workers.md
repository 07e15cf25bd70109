# After a mere restart, the leader waited for dead workers for ever

Date: 2027-01-06. Status: fixed.

**Found by** the simulator: seed 19072000089 broke `JobsFinish`. No disk had been lost, but every leader "waits for worker-1, which may hold records that the controllers have lost".

**Cause.** With one controller away, a new leader gave [its witness](two-lost-controller-disks.md) a copy at its first tick, even if its first write had not been committed. If it never was, the copy bore the number of a term
that the store did not know. Once the controllers had restarted, that looked like proof that their store had been rolled back, and in that case every worker on the roster must answer.

**Fix.** A term begins a copy only once it has committed a write (`WitnessedStore`).

**Test.** `ControllerDisksTest.termThatRecordedNothingMakesNoRestartWaitForADeadWorker`.

**Cost.** None: nothing waits for a witness before then. **Affected:** no results or data. A cluster that waits so goes on as its message says.
