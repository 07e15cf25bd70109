# An ORC page without links failed the job

Date: 2027-01-09. Status: fixed.

**Found** by an independent check of the connectors. A crawl in which some pages had no links ended with an `ArrayIndexOutOfBoundsException`.

**Cause.** The same as [in WAT](wat-response-without-links-fails-the-job.md). Element 0 of an empty list is the next row's, which went unused, so it showed only at the end of a batch whose elements filled their array.

**Fix.** The same change in `RowFeeder`.

**Test.** `PagesWithoutLinksTest.orcBatchMayEndInListsThatAreEmptyOrNull`, seen to fail without the fix.

**Cost.** None.
