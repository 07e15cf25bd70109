# Anchor text became part of an id

Date: 2027-01-09. Status: fixed.

**Found** by an independent check of the fixes to input, one of which caused it. `source<TAB>target anchor text` gave the page `http://b/ click here`.

**Cause.** Uneven numbers of words were taken as proof that only tabs split.

**Fix.** Two fields whose chosen words are URLs, with text beside them, are split at blanks if all the first lines are so. If only some are, the file needs `--separator`.
If the first lines had only tabs, a later `3 4<TAB>5` was a bad record, and two URLs in that place became one id. Such a line is now split at blanks if it has fewer fields than the first lines but as many words, no empty field, and spaces only between numbers and URLs. Splitting every such line would shift the columns after an empty field or after `Apollo 13`.

**Test.** Two rows of `TabsTest.spaceWithinAFieldDoesNotShiftChosenColumns`, and the two tests `...AfterLinesWithTabsAlone` of `AmbiguousTextTest`, seen to fail without the fix.

**Cost.** Lines with fewer fields than the first ones are split twice. That was not timed.
