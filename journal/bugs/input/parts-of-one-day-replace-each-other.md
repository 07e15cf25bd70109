# The parts of one day of changes replaced each other

Date: 2027-01-09. Status: fixed.

**Found** by an independent check of the fixes to input, one of which caused it. Of `part-20270104-00` and `-01`, the first lost its links.

**Cause.** Any two or four digits after a date were a time of day.

**Fix.** Only the day counts if a word such as `part` precedes it, or if `01_of_02` or a slice of Redshift follows it. `2027-01-04T14-part-0` keeps its hour.

**Test.** Five rows of `AskedForTest.thePartsOfOneBatchOfChangesAddUp`, seen to fail without the fix.

**Cost.** Batches of one day that are named `part-DATE-HOUR` need a `--changes` each.
