# Bars in titles hid the separator

Date: 2027-01-09. Status: fixed.

**Found** as a lead of an independent check of the clients, and confirmed by a test. `url|url|title` was split at the spaces of titles that had differing numbers of bars. So were lines with commas or semicolons, and with other text ids.

**Cause.** All lines had to have equally many of the separator.

**Fix.** It is enough that it joins two URLs at a line's start. To choose it for other ids too [was undone](commas-in-sources-become-the-separator.md). Such lines are now refused if one has the sign after its first word, unless their second words are URLs or hold the sign as the first do.
A test of that showed the opposite mistake: `com,a,www)/ http://b/ Home` was split at its commas if all lines had equally many. A URL as the second word now speaks for spaces.

**Since 2027-01-10,** with [bound dialects](../../decisions/bound-dialects.md), lines that both bars and spaces fit are refused. `b|c|News|Sport of today` has the shape of `u2|fr|app|beta item2 Hat`, so both need `--separator` (`titlesAfterAnyTwoIdsMayHoldTheSeparator`).

**Test.** In `AmbiguousTextTest`: `titlesAfterTwoUrlsMayHoldTheSeparator`, `titlesThatHoldTheSeparatorAfterTwoTextIdsNeedAnOption` and `textAfterTwoIdsWithCommasMayHoldCommas`, seen to fail without the fix.

**Cost.** `u1|de|web item1 Red | shoes` needs `--separator space`.
