# Days under other names added up

Date: 2027-01-09. Status: fixed.

**Found** by an independent check of the clients. In one `--changes`, days named `fetched_at=2027-01-04`, `pt=20270104` or `2027-01/04` were one batch, so a page kept the links of all days.

**Cause.** Only a list of column names counted as times, and only one layout of nested dates.

**Fix.** Any column whose whole value is a date counts. A date may be cut into directories at any of its parts, and be followed by an hour.

**Test.** Five rows of `AskedForTest.theChangesOfALaterDayReplaceThoseOfAnEarlier`, seen to fail without the fix.

**Cost.** One batch that is partitioned by some other date, and has no day in its path, is now several. That matters only if a page has rows in more than one.
