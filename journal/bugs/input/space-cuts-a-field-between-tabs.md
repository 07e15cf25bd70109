# A space ended a field in a file with tabs

Date: 2027-01-09. Status: fixed.

**Found** by an independent check. In `part-00000`, with no header, `--latest-by 2` saw only the date of `2027-01-05 10:00:00`.

**Cause.** Only a name or a header made a file tab-separated. With chosen columns a line may have any number of fields, so nothing noticed.

**Fix.** With chosen columns, `TabsOrBlanks` compares both readings of the first lines, and refuses the file if both are plausible and differ. Always preferring tabs would have put the weight of Hadoop's `key<TAB>target weight` into the id. A first version refused three numbers with uneven tabs, which `FastPathsTest` caught.

**Test.** `TabsTest.spaceWithinAFieldDoesNotShiftChosenColumns` and `columnsThatMayBeBetweenTabsOrBlanksAreRefused`, seen to fail without the fix.

**Cost.** A file that mixes tabs and spaces as separators may need `--separator space`.
