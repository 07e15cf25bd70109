# One control byte in a source split all rows at it

Date: 2027-01-10. Status: fixed.

**Found** by an independent check of 20e4c8be. With `--rows`, one `\001` among the first sources made each line one page, with exit status 0.

**Cause.** Any one such source was taken for a sign of Hive's lists.

**Fix.** Rows go through the same choice as pairs: more lines must have Hive's sign than blanks without it. See [one dialect for an input](../../decisions/one-dialect-for-an-input.md).

**Cost.** None.

**Test.** The row of this name in `jobs/src/test/input/binding.rows`, `CutCrawlTest`, and the case of this name.
