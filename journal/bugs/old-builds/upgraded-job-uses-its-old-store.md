# A batch job could use what the last release had left in its store

Date: 2027-01-09. Status: fixed.

A developer found it by reading the code. A batch job starts again after an upgrade, since parsing may have changed. But its `--store` still had the load's results, and a copy of the old checkpoint.

**Cause.** The names of results did not cover the build, and the upgrade did not erase the record of the copy.

**Fix.** The names begin with the build. A job without a checkpoint forgets the copy.

**Test.** `UpgradeTest.batchJobNeverTurnsToTheStoresCopyFromBeforeTheUpgrade`. It was seen to fail without the fix. The names have no test, since the simulator runs one build.

**Cost.** The old results take room until the job ends.
