# A job in its first load was said to recover from its last checkpoint

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of the dashboard, in a browser. A worker was killed while rows were being numbered.

**Cause.** The text depended on the job's state alone.

**Fix.** It also depends on whether anything is saved.

**Test.** `PageTest.jobWithoutACheckpointIsNotSaidToRecoverFromOne`, which fails without the fix.
