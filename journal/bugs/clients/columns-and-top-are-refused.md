# Ordinary columns, and the result of top, were refused

Date: 2027-01-09. Status: fixed.

**Found** by an independent check of the Python client. `to_pandas()` failed on the columns `A` and `a`, `add_columns` on a column `2026` and on a CSV header, `top(column, 0)` was a bad request, and its result was no list of seeds.

**Cause.** An output's names must differ in more than case. A number was taken for a position. The header was parsed as a record. The other two were not provided for.

**Fix.** The export renames the later column to `a_`, and Python gives it its name back. A frame's columns are chosen by their names as text; `2026` still needs `into`, and the error now says why. A first line that repeats `--columns` is skipped. The result of `top` gives its ids. A frame of it with its values is still refused as seeds, since they may be meant as weights.

**Test.** `KeptGraphsTest.columnsThatDifferInCaseAreExportedTogether`, `headerThatRepeatsTheColumnsNeedsNoOption` and Python's `test_odd_names_of_columns_and_results_of_top_are_taken`. Each was seen to fail without the fix, the last at its first step.

**Cost.** `to_pandas()` asks for the names of the columns first.
