# A partition named true failed a condition

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of the clients. `--where code='7'` failed on `code=true`.

**Cause.** One directory's value gave the type of its column.

**Fix.** It no longer does, as with numbers.

**Test.** `ExportedFilesTest.partitionOfTextMayHaveValuesThatLookLikeOtherTypes`.

**Cost.** None.
