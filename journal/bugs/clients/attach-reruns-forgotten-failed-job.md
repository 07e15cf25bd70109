# `--attach` ran a forgotten job again

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of 356f5e24.

**How it showed.** After 51 other jobs, a retry of Monday's failed import replaced Tuesday's graph.

**Cause.** Only finished jobs that were erased to make room left a trace. A retry with other settings, or an export whose default columns had grown, also counted as a new job.

**Fix.** Every erased batch job leaves a trace, with its jar and, if it has relative paths, its directory. Settings and default columns are no part of a batch job's identity. The first attempt then missed that an export lacked a new column, and no longer knew the exports of 0.2.0, whose arguments spell the columns out. Now a changed default outdates a job, and a spelt-out one is recognised.

**Test.** `RetriesTest.jobWhoseNameWasTakenIsNotSubmittedAgainByARetry`, seen to fail without the fix.

**Cost.** A command that comes back under a reused name needs `--rerun`.
