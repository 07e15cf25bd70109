# A job without checkpoints waited for a slow machine to its end

Date: 2027-01-06. Status: fixed.

**Found by** the simulator: seed 17000000272 broke `JobsFinish`. A ledger with `--checkpoint-every 0` took 10 s a round beside one slow link, though the machine had been named after 5 s.

**Cause.** Leaving a machine out began with a move, which needs a checkpoint. A job that takes none never got as far as the rollback that follows a move that takes too long.

**Fix.** Such a job rolls back, that is starts again, when any other would: once the waiting has cost about as much as the work that it would repeat (`Rebalancing`, `Judge`).

**Test.** `SlowMachinesTest.jobWithoutCheckpointsStartsAgainWithoutASlowMachine`.

**Cost.** If the machine would have recovered just then, the job repeats its work for nothing. That was not measured. **Affected:** no results.
