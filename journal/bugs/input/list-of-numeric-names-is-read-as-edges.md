# A list of numeric names was read as edges

Date: 2027-01-09. Status: fixed.

**Found** by an independent check of the fixes to inputs. That happened in a directory with `vertices` and `edges`.

**Cause.** A list without words was taken for no list.

**Fix.** The directory is refused.

**Test.** The case of this name, and `AmbiguousTextTest.listOfVerticesWithNumbersForNamesIsNotReadAsEdges`. Only the case was seen to fail without the fix.

**Cost.** None.
