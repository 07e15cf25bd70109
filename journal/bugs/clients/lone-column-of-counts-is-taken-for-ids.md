# A lone column of counts was taken for ids

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of the fix that caused it. No release has it. A filtered frame had its ids in the index and one column, `users`. As `removed`, it took the links from the pages with those numbers.

**Cause.** The names that mark a column of ids were all allowed in the plural too.

**Fix.** Only `ids` and `urls` may be plural. Other such frames are refused, with the remedy.

**Test.** The case of this name, which showed the bug twice before the fix, and `test_odd_names_of_columns_and_results_of_top_are_taken`.
