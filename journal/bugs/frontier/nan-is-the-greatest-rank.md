# NaN was the greatest rank in the frontier

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of 356f5e24. By the code, `--order-by` handed out first the URLs whose value is NaN.

**Cause.** Ranks were ordered by the bits of their floats.

**Fix.** NaN comes last, as a missing row does, and the two zeros tie. They now tie in `inlinks` too.

**Test.** `RankedUrlsTest`, and `InlinksTest.theTwoZerosAreEqualScores`. They failed without the fix.

**Cost.** None.
