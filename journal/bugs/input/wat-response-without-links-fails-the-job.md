# A WAT response without links failed the job

Date: 2027-01-09. Status: fixed.

**Found** by an independent check of the connectors. One response without anchors, such as a PDF, ended the job with an `ArrayIndexOutOfBoundsException`.

**Cause.** A row with an empty list still gives one record, for its page. `RowFeeder` asked the format for element 0 of that list.

**Fix.** `RowFeeder` makes the list's fields null in that record, so no format is asked for an element that does not exist.

**Test.** `PagesWithoutLinksTest.watResponseWithoutAnchorsIsAPage`, seen to fail without the fix.

**Cost.** None.
