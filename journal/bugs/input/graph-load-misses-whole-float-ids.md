# `graph load` and sets of seeds missed the id `2.0`

Date: 2027-01-09. Status: fixed.

**Found** by an independent check of the graph jobs. Such ids were counted as absent from the graph.

**Cause.** `NumericIds.parse` took only digits.

**Fix.** It takes whole floats below 2^53, also in the form `1.2345678E7` in which a column of doubles reaches it.

**Test.** `LinkRulesTest.wholeFloatsAreIdsInSetsOfSeeds`, seen to fail without the fix.

**Cost.** None.
