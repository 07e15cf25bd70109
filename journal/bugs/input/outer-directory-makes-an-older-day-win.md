# An outer directory made an older day win

Date: 2027-01-09. Status: fixed.

**Found** by an independent check of the clients. `segment=2/day=2027-01-04` replaced `segment=1/day=2027-01-05`, and `day=31/month=1` replaced `day=1/month=2`.

**Cause.** Batches were sorted from the outermost directory on.

**Fix.** If a path has a date, a year or a month, its names count in the order of the calendar, and counters last.

**Test.** Three rows of `AskedForTest.theChangesOfALaterDayReplaceThoseOfAnEarlier`, seen to fail without the fix.

**Cost.** None.
