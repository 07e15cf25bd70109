# A list that was written as a string became one page

Date: 2027-01-10. Status: fixed.

**Found** by an independent check of 20e4c8be. `["a", "b"]` in a string of Parquet or JSON, and `@@` with `--rows`, gave one page for each list, with exit status 0.

**Cause.** Brackets were looked for only in text, joined URLs only by a list of four signs, and rows were not looked at.

**Fix.** `FirstLinks` judges the parsed links of every format and layout. Anything joins two URLs but the signs by which one URL holds another. Deep in a crawl a target such as `{0}` is no longer taken for a list, and `--list-separator '\n'` now splits at line breaks. See [one dialect for an input](../../decisions/one-dialect-for-an-input.md).

**Cost.** The driver parses the first rows of a crawl once more.

**Test.** The row of this name in `jobs/src/test/input/binding.rows`, and the case of this name.
