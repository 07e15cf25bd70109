# dedup made unsigned ids negative

Date: 2027-01-09. Status: fixed.

**Found by** a tester of 356f5e24, as `dedup-makes-unsigned-ids-negative`. A uint64 id from 2^63 was written as a negative number.

**Cause.** `Fields.getLong` gives its bits.

**Fix.** It is a bad record, with the advice to give `--ids text`, as it is in a text file.

**Test.** `InputFormatsTest.dedupTakesUnsignedIdsBeyondTheSignedOnlyAsText`. It failed without the fix.

**Cost.** None.
