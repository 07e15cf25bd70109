# A whole float of JSON was another page

Date: 2027-01-09. Status: fixed.

**Found** as a lead of an independent check of the clients, and confirmed by a test. With text ids, `2.0` and `2` were two pages. In Parquet they are one.

**Cause.** Numbers were taken as they were spelt.

**Fix.** A whole number below 2^53 is spelt as an integer. Strings and other numbers stay as they are.

**Test.** `AmbiguousTextTest.wholeNumberOfJsonIsOneTextIdInAnySpelling`, seen to fail without the fix.

**Cost.** A graph that has such ids as `2.0` must be imported again.
