# `--attach` succeeded although the table was lost

Date: 2027-01-06. Status: fixed.

**Found** by the independent review of 13fc7636, in `attach-succeeds-for-lost-table`.

**Cause.** It checked only that the table's name was listed.

**Fix.** It also needs a copy of every row on a live worker. It waits 8 s for workers to join, and then exits with 1.

**Test.** `ExitStatusIT.attachFindsItsJobFromAnyDirectoryAndFailsOnceItsTableIsLost`.

**Cost.** An attach fails while all holders of some rows are away for longer. It can be repeated.

**Affected.** A scheduler may have taken a night for done whose table could not be read.
