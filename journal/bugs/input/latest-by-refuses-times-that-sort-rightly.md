# Times that sort rightly were refused

Date: 2027-01-09. Status: fixed.

**Found** by an independent check of the fixes to input, one of which caused it. `2027-01-04-10` could not be compared with `2027-01-04-21`, nor `CET` with `CEST`.

**Cause.** A number after a bare date passed for an offset. Java knows `CET` as a zone, but not `CEST`.

**Fix.** A date and a number stay text, and a hyphen may precede a time of day. The European names are fixed offsets. Unknown zones do not matter between dates over two days apart.

**Test.** Six rows of `LinkRulesTest.timesCompareAsTimesHoweverTheyAreWritten`. Four were run without the fix, and failed.

**Cost.** Two more patterns are tried on each time in text. That was not timed.
