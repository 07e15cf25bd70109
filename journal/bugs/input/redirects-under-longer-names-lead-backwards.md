# Redirects under `new_address,old_address` led backwards

Date: 2027-01-09. Status: fixed.

**Found** by reading the code, and confirmed by a test.

**Cause.** `new` and `old` counted only beside a known word for ids.

**Fix.** They count beside any words that both names share, in lower case only, since `New_Testament Old_Testament` may be a record. Names that give no direction are read in order, as the manual says.

**Test.** Two rows of `AmbiguousTextTest.redirectsLeadFromTheOldColumnToTheNew`, seen to fail without the fix.

**Cost.** None.
