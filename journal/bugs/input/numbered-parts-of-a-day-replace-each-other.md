# The numbered parts of a day replaced each other

Date: 2027-01-09. Status: fixed.

**Found** by an independent check of the clients. Of Dask's `links-2027-01-04-0.csv` and `-1.csv`, the first lost its links.

**Cause.** Any digits after a date passed for an hour, and `batch_1.csv` within a day for a later batch.

**Fix.** Files of one day and one directory that differ only in such a number are refused, since either may be meant.

**Test.** The case of this name, and rows of `AskedForTest.changesWhoseOrderIsNotClearAreRefused`. Only the case was seen to fail without the fix.

**Cost.** Hourly files need a `T` before the hour, minutes after it, or a directory each.
