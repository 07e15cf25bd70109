# An unusual header became a link

Date: 2027-01-10. Status: fixed.

**Found** by an independent check of 8e82dd9b, with exit status 0. With text ids, `url,link` gave two pages, and so did a header that was repeated after the tenth record.

**Cause.** Only names like source and target were noticed.

**Fix.** A first line of plain words in CSV or TSV needs `--header` or `--no-header`, and copies of a header are skipped anywhere. See [bound dialects](../../decisions/bound-dialects.md).

**Test.** The row of this name in `jobs/src/test/input/binding.rows`.
