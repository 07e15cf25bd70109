# Bars in titles hid the separator

Date: 2027-01-09. Status: fixed.

**Found** as a lead of an independent check of the clients, and confirmed by a test. `url|url|title` was split at the spaces of titles that had differing numbers of bars. So were lines with commas or semicolons.

**Cause.** All lines had to have equally many of the separator.

**Fix.** It is enough that it joins two URLs at a line's start. A rule for other ids [was undone](commas-in-sources-become-the-separator.md).

**Test.** `AmbiguousTextTest.titlesAfterTwoUrlsMayHoldTheSeparator`, seen to fail without the fix.

**Cost.** None. Such lines with other text ids than URLs still need `--separator`.
