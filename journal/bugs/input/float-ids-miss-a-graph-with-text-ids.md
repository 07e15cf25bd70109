# Float ids missed a graph with text ids

Date: 2027-01-09. Status: fixed.

**Found** by reading the code, and confirmed by a test. In sets of seeds and `graph load`, the number `2.0` did not find the page `2`.

**Cause.** A job's parser could not tell a number from a string.

**Fix.** `Fields.getId` spells a whole number as the edges do.

**Test.** `LinkRulesTest.wholeFloatsOfJsonAreTextIdsInSetsOfSeeds`, seen to fail without the fix.

**Cost.** None.
