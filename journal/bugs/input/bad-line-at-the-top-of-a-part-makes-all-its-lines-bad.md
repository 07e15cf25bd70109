# A bad line at the top of a part made all its lines bad

Date: 2027-01-10. Status: fixed.

**Found** by an independent check of 20e4c8be. One URL without a target failed a job that might skip ten records. With a larger allowance the whole part was skipped.

**Cause.** The comma in that URL became the separator of the part.

**Fix.** A part keeps the input's separator unless its lines as a whole show another. See [one dialect for an input](../../decisions/one-dialect-for-an-input.md).

**Cost.** None.

**Test.** The row of this name in `jobs/src/test/input/binding.rows`, `CutCrawlTest`, and the case of this name.
