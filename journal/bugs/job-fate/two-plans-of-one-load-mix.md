# Rows of two plans of one load were mixed

Date: 2027-01-09. Status: fixed.

An independent check of 356f5e24 found it. All workers paused late in a load of text ids, others loaded again, and the first returned. PageRank wrote 560,000 of 600,000 pages, with exit status 0.

**Cause.** The runs of names are put in batches by who holds them. The identity of the stage that numbers the rows covered only the number of batches, so a result of one plan passed for the other's.

**Fix.** The identity covers the whole plan, for every user of `Numbering.forEachRun`. The arguments of the two other stages that have any follow from their identities.

**What failed.** Several drafts of the test passed without the fix. Their plans had either the same batches or different numbers of them. Files of one size give equal numbers with different bounds.

**Test.** `NumberingTest.rowsOfTwoPlansThatBatchTheirRunsDifferentlyDoNotMix`. It was seen to fail without the fix.

**Cost.** A returning worker's rows of another plan are computed again.
