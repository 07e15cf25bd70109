# Commas in the first URL became the separator

Date: 2027-01-09. Status: fixed.

**Found** by an independent check of the fixes to input, one of which caused it. With chosen columns, 70 links of `http://news.example/0,1518,7.html` were split at commas.

**Cause.** The lines of one source were counted as independent evidence.

**Fix.** Spaces stay the separator if the first word mostly repeats, or the first two words are URLs.

**Test.** Two rows of `TabsTest.spaceWithinAFieldDoesNotShiftChosenColumns`, seen to fail without the fix.

**Cost.** CSV without that suffix, whose lines mostly repeat up to their first space, needs `--csv`.
