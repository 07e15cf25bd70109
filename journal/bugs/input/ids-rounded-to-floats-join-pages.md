# Ids that were rounded to floats joined pages

Date: 2027-01-10. Status: fixed.

**Found** by an independent check of [one dialect for an input](../../decisions/one-dialect-for-an-input.md), which had brought it in. No release has it. `1.2345679E8` was read as 123456790.

**Cause.** Any of Java's exponents was trusted, but it writes floats so too.

**Fix.** An exponent of Java may hide digits only below 2^24.

**Cost.** Doubles of that size that end in 0 are bad records, as they were in 0.4.0.

**Test.** The row of this name in `jobs/src/test/input/binding.rows`, and the case of this name.
