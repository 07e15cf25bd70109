# dedup joined different emoji

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of the clients. A heart and a sun, each with U+FE0F, were duplicates.

**Cause.** A mark could begin a word.

**Fix.** It cannot, and variation selectors do not count.

**Test.** `ExportedFilesTest.variationSelectorIsNoWord`.

**Cost.** None.
