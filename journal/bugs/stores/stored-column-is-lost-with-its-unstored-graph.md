# A column in the store was lost with its graph, which was not

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of the operator's tools. A graph was kept before the cluster had a store. A later column was shown as "in the store", and could not be read after the loss of the workers.

**Cause.** Only a job's own dataset was copied, and only if the job had a store. But a column needs its graph's ids.
By the same rule, a change without `--store` carried a stored column over into files that only workers had.

**Fix.** Once the store has a job's columns, it is given their graph, and the job ends when it has that too. A change that names no store takes that of the pieces that it carries over.

**Test.** `KeptGraphFaultsTest.storedColumnSurvivesThoughOtherJobsHadNoStore`, which failed in both ways, and the case `stored-column-is-lost-with-its-unstored-graph`.

**Cost.** The first stored column waits for the copy of its graph. A change waits for the graph's store, unless it names another. Columns that were saved without a store get no copy.
