# An unusable base left links of WAT relative

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of the clients. With the base `https://`, unrelated sites linked to one page `/about`.

**Cause.** Any stated base was used.

**Fix.** The page's URL stands in for a base without a host.

**Test.** `ExportedFilesTest.pageStandsInForAnUnusableBase`.

**Cost.** None.
