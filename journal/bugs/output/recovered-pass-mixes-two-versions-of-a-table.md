# A recovered pass mixed two versions of a table

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of the core. A serving job's pass read a `LATEST` table, which was published again, and a worker was killed. The output had 829 rows of one version and 171 of the other.

**Cause.** A recovery opens the newest version, and keeps finished parts by their receipts. A receipt's name covered the checkpoint, but not the versions of followed tables. Nor did it cover shared values, which a program can set after the checkpoint.

**Fix.** It covers both. Other tables are pinned for the job, and calls reach only rounds of serving, which have no receipts.

Two `LATEST` inputs on one table could also stay on different versions, if it was published between their openings. The second now gets the version of the first, and both move before the next round of serving.
`FollowedTablesTest` read ten versions in one pass without that. Holding a real job in the parsing of an input between the two did not show it, since parsing comes before all openings.

**Test.** The case of this name, and `OutputTasksTest.partsCountOnlyUnderTheSharedValuesThatTheyWereMadeWith`.

**Cost.** Such a recovery writes all parts again. **Affected:** the output and aggregates of a pass that recovered after a table that it follows had changed.
