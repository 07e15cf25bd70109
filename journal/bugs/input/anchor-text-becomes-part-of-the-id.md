# Anchor text became part of an id

Date: 2027-01-09. Status: fixed.

**Found** by an independent check of the fixes to input, one of which caused it. `source<TAB>target anchor text` gave the page `http://b/ click here`.

**Cause.** Uneven numbers of words were taken as proof that only tabs split.

**Fix.** Two fields whose chosen words are URLs, with text beside them, are split at blanks if all the first lines are so. If only some are, the file needs `--separator`.

**Test.** Two rows of `TabsTest.spaceWithinAFieldDoesNotShiftChosenColumns`, seen to fail without the fix.

**Cost.** If the first lines have only tabs, a later `3 4<TAB>5` stays a bad record. To split it at blanks would also shift the columns after an empty field, silently.
