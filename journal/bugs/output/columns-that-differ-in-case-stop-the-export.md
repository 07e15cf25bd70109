# Columns that differed in case stopped the export

Date: 2027-01-09. Status: fixed.

**Found** by an independent check. A kept graph accepted `PR` beside `pr`, and then `graph export` and `to_pandas()` were refused.

**Cause.** The export compared names in any case, and the graph exactly.

**Fix.** Since e6842831 the export does so exactly too. In its output, whose names must differ in more than case, the later one gets a `_`.

**Test.** The case of this name, and `KeptGraphsTest.columnsThatDifferInCaseAreExportedTogether`.

**Cost.** None.
