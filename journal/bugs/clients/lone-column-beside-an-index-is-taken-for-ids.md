# A lone column beside an index was taken for the ids

Date: 2027-01-09. Status: fixed.

**Found** by an independent check of the clients. `removed=DataFrame({"reports": [2, 3]}, index=[9, 7])` removed the pages 2 and 3.

**Cause.** An unnamed index was dropped, and a lone column needs no name.

**Fix.** As `removed` or `seeds`, such a frame is refused, unless its index numbers the rows or its column is named like ids.

**Test.** Python's `test_odd_names_of_columns_and_results_of_top_are_taken`. Only the case was seen to fail without the fix.

**Cost.** A filtered frame with one numeric column of an unusual name needs that column renamed.
