# A week number made last year win

Date: 2027-01-09. Status: fixed.

**Found** by an independent check of the fixes to inputs. `week=53/2026-12-31` replaced `week=1/2027-01-04`.

**Cause.** An earlier fix sorted weeks and months before days, also before full dates.

**Fix.** A full date counts before a week, and before a month that has no year. A bare year above `month=` or `week=` counts as one.

**Test.** Rows of `AskedForTest.theChangesOfALaterDayReplaceThoseOfAnEarlier`, seen to fail without the fix.

**Cost.** None.
