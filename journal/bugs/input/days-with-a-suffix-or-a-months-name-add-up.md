# Days with a suffix or a month's name added up

Date: 2027-01-09. Status: fixed.

**Found** by an independent check of the fixes to inputs. `day7-0.txt` and `2027-Jan-04.txt` passed for parts.

**Cause.** They did not look like dates, and a name with `part` in it was not looked at.

**Fix.** They do now, and are refused.

**Test.** The case of this name, and rows of `AskedForTest.changesWhoseOrderIsNotClearAreRefused`. Only the case was seen to fail without the fix.

**Cost.** Such paths need a `--changes` for each batch.
