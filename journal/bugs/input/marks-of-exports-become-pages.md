# The marks of exports became pages

Date: 2027-01-10. Status: fixed.

**Found** by an independent check of 20e4c8be. R's `NA`, mysql's `NULL`, psql's footer, sqlcmd's rule and a spreadsheet's quotes became pages of a crawl, with exit status 0. So did a header with unknown names below the first lines.

**Cause.** Only `\N` and known names of columns were looked for.

**Fix.** In a crawl a line without any URL is a bad record. Between URLs, a bare `NA` or `NULL` is no link. Quotes around a URL are removed. See [one dialect for an input](../../decisions/one-dialect-for-an-input.md).

**Cost.** A crawl that has links between two words needs `--no-header`, or `--columns` by position under a header.

**Test.** The row of this name in `jobs/src/test/input/binding.rows`, `CutCrawlTest`, and the case of this name.
