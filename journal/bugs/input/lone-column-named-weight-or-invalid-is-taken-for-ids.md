# A lone column named invalid was taken for ids

Date: 2027-01-09. Status: fixed.

**Found** by an independent check of the fixes to inputs. In Python, `removed=frame[["invalid"]]` removed the pages that its values named, while a filtered `frame[["host"]]` was refused.

**Cause.** Any name that ended in "id" passed for one of ids, and so did `weight`. Some usual names did not.

**Fix.** "id" must be a word of the name, and more names of vertices are known.

**Test.** Python's `test_odd_names_of_columns_and_results_of_top_are_taken`. Only the case was seen to fail without the fix.

**Cost.** A filtered frame of one numeric column with an unusual name is still refused.
