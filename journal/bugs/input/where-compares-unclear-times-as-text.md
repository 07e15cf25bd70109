# `--where` ordered times that it could not read by their characters

Date: 2027-01-09. Status: fixed.

**Found** by an independent check of the clients, in `where-compares-unclear-times-as-text`. In CSV, `fetched >= '2027-01-04 12:00:00'` dropped rows of `10:00:00 PST` and `02:00:00 PM`, and the job succeeded.

**Cause.** A field that could not be read as a time was text, even beside a time. Only `--latest-by` asked whether that order may be wrong.

**Fix.** Beside a time, such a field is a bad record if it has an unknown zone and is within two days, or has its year last. Times with AM or PM are now read, since refusing them would have stopped jobs that compare them with dates, and were right.

**Test.** `UntypedTest`.

**What failed.** The rule first [refused prose, and tests for equality](text-with-a-month-cannot-be-tested-for-equality.md).

**Not covered.** If neither side can be read as a time, as in `day >= '01/02/2027'`, both are text, as in SQL.

**Since then** [stated types](../../decisions/stated-types.md) have replaced this fix, its cost and its tests.
