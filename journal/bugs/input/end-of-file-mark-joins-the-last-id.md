# Marks around text became part of an id

Date: 2027-01-09. Status: fixed.

**Found** by reading the parsers. A final Ctrl-Z or NULs joined the last text id. A byte-order mark within a file joined an id with `--rows`, and hid a comment.

**Cause.** A text id may have any bytes.

**Fix.** `TextWindow` ends the last line at a final Ctrl-Z, and refuses final NULs, which may stand for lost data. Rows and lines skip the mark before they look for a comment.

**Test.** `AmbiguousTextTest.finalCtrlZIsNoPartOfTheLastId` and the two after it, seen to fail without the fix.

**Cost.** A last id that ends in such a byte needs a line break after it.
