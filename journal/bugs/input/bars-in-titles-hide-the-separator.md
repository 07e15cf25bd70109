# Bars in titles hid the separator

Date: 2027-01-09. Status: fixed.

**Found** as a lead of an independent check of the clients, and confirmed by a test. `url|url|title` was split at the spaces of titles that had differing numbers of bars. So were lines with commas or semicolons.

**Cause.** All lines had to have equally many of the separator.

**Fix.** It is enough that it joins two URLs at a line's start. With other ids, the lines must differ in their numbers of words, and only the first of their first two words may have it several times.

**Test.** `AmbiguousTextTest.titlesAfterTwoUrlsMayHoldTheSeparator` and the test after it, seen to fail without the fix.

**Cost.** Sources such as `a|b|c`, before a plain target and free text, need `--separator space`.
