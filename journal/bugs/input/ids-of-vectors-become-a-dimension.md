# The ids of vectors became a dimension

Date: 2027-01-10. Status: fixed.

**Found** by an independent check of 20e4c8be. Ids spelt as `1.0` or `00001`, or beside one element spelt `0`, were clustered, with exit status 0.

**Cause.** The check compared spellings, and any one line could defeat it.

**Fix.** From 20 lines on it compares values, and allows for a few repeats. A line that starts with `#` is a vector with `--ids text`, whatever the first id is.

**Cost.** A first dimension of nearly distinct whole numbers beside fractions needs `--columns 0..N`.

**Test.** The row of this name in `jobs/src/test/input/binding.rows`, and the case of this name.
