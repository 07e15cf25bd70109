# Days under an unknown month applied backwards

Date: 2027-01-09. Status: fixed.

**Found** by an independent check of the fixes to inputs. `mon=01/day=31` replaced `mon=02/day=01`.

**Cause.** Names above a bare day that were no known time were ignored.

**Fix.** From a year down, such names must be the same in all files, or the path is refused.

**Test.** The case of this name, and rows of `AskedForTest.changesWhoseOrderIsNotClearAreRefused`. Only the case was seen to fail without the fix.

**Cost.** Such paths need a `--changes` for each batch.

The same check found that the first fix missed `2027/Jan/day=31`, `mon=01/day=31` and `links-270104.txt`, and refused `region=us-east-1/day=4`. `AskedForTest` has those too.
