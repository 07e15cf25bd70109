# `--latest-by` compared times with `+0100` as text

Date: 2027-01-09. Status: fixed.

**Found** by an independent check of the graph jobs. `12:00:00+0100` beat `09:00:00-0800`.

**Cause.** Text that did not parse as strict ISO 8601 was silently compared by its characters.

**Fix.** `Times` reads offsets with or without a colon, zones, slashes, ISO's basic form and HTTP dates. Other text that looks like a time and does not sort as one, such as `01/02/2027`, is refused when two such values compete.

**Test.** `ExpressionTest`, seen to fail without the fix. `LinkRulesTest.timesCompareAsTimesHoweverTheyAreWritten` and `timesWhoseOrderIsUnclearAreRefused` were added after the fix.

**Cost.** None.
