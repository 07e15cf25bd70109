# Days of changes added up if their names did not end in the date

Date: 2027-01-09. Status: fixed.

**Found** by an independent check of the graph jobs. With `2027-01-04-links.txt` and the next day's, removed links stayed.

**Cause.** A date counted only at the end of a name, and the digits of a year made a name a part's.

**Fix.** A date counts anywhere in a name, except in a UUID or hash, and as directories such as `2027/01/04`. One with the year last is refused. A year or an epoch time no longer passes for the number of a part, nor `-00001` for a time of day.

**Test.** Three tests of changes in `AskedForTest` have more names; 13 of those were seen to fail without the fix.

**Cost.** Some paths that added up are now refused.
