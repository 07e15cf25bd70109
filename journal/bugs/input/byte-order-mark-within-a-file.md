# A byte-order mark within a file became part of an id

Date: 2027-01-09. Status: fixed.

**Found** by an independent check of the clients. `cat a.csv b.csv` gave a second page for the first source of `b.csv`.

**Cause.** The mark was skipped only at the start of a file.

**Fix.** In edges and lists of ids it is skipped at the start of any line. A later fix did the same for `--rows`.

**Test.** `TabsTest.byteOrderMarkOfAJoinedFileIsNoPartOfAnId`, seen to fail without the fix.

**Cost.** An id that starts with U+FEFF needs quotes at the start of a line.
