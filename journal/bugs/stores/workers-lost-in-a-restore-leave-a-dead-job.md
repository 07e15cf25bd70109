# Workers that were lost during a restore left a dead job

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of the operator's tools, first in a random soak. All workers were replaced just as a restored job with a `--store` appeared. The command gave up though its backup was intact. It left a job without data, whose name made the cluster refuse the repeated command.

**Cause.** Tables and graphs went to the store before they were recorded, but a job was recorded first. The command then only waited for the store's copy, and nothing read the backup again.

**Fix.** One rule for all three: `Restore` records nothing until the store has it. Until then, lost copies are made again from the backup. Three details follow for jobs:

- The store's copy gets the job's history just before the job is recorded, since the job may go back to that copy.
- A new leader removes the unrecorded copy of the last one, from the same directory. So the next attempt begins only when that is done.
- The removal of an unrecorded copy takes the job's directory with it.

A store that is bad input, such as an unknown scheme or a path through a file, is refused at once, as the job's admission did. That now holds for tables and graphs too.

| Rejected | Why |
|---|---|
| Cancel the dead job and begin again | It needs the command to be alive, and it cancels on an inference that nothing was confirmed |
| A directory for each attempt | Workers derive the place of a job's copy from its specification |

**Test.** `RestoreIntoStoreTest.jobOutlivesEveryWorkerFromTheMomentItIsRecorded` and the case of this name failed without the fix. The other tests of that class cover the three details.

**Cost.** A restored job starts only once the store has it; before, it could load and answer reads meanwhile. A jar that does not fit the backup is refused only after that copy.
