# A series of ids removed other pages

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of 356f5e24.

**How it showed.** `change(removed=gone["id"].dropna())` removed the pages with its row numbers.

**Cause.** Every series of floats was taken for weights by its index.

**Fix.** A series named `id` with an unnamed index of integers holds ids. The first attempt went by the name alone, and took the counts of a `groupby` for ids. Whole floats with another name and an unnamed index are refused, and `removed` takes no weights.

**Test.** `test_ids_that_became_floats_are_not_taken_for_weights`, seen to fail without the fix.

**Cost.** Some series must be given as a list or a dict.
