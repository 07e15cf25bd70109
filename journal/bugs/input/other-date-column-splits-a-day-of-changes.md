# Another column of dates split a day of changes

Date: 2027-01-09. Status: fixed.

**Found** by an independent check of the fixes to inputs. `day=D/first_seen=DATE` kept only the links of the last such date, and with `batch=N/expires=DATE` the older batch won.

**Cause.** An earlier fix took every column of dates for the days.

**Fix.** Such a column counts only if no other name gives the day. Below a counter, the path is cut with and without it, and refused if the two differ.

**Test.** Rows of the three tests of changes in `AskedForTest`, seen to fail without the fix.

**Cost.** Several days named `pt=` right below `batch=1` need a `--changes` each.
