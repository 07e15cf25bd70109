# The JSON number `1e9999999999` ended a job with a stack trace

Date: 2027-01-09. Status: fixed.

**Found** by an independent check of the fixes to inputs.

**Cause.** The test for a whole number overflowed.

**Fix.** Such a text id stays as it is spelt.

**Test.** `AmbiguousTextTest.wholeNumberOfJsonIsOneTextIdInAnySpelling`, seen to fail without the fix.

**Cost.** None.
