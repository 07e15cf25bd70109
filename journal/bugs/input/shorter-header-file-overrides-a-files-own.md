# A shorter header file overrode a file's own

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of the clients. `links_header.csv` replaced `links_back_header.csv`, which reversed links.

**Cause.** The last in name order won.

**Fix.** The longest prefix wins.

**Test.** `ExportedFilesTest.headerFileWithTheLongestNameWins`.

**Cost.** None.
