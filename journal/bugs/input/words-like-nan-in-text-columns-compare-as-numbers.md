# The name Nan differed from itself

Date: 2027-01-09. Status: fixed. No release had it.

**Found** by an independent check of the inputs, in `words-like-nan-in-text-columns-compare-as-numbers`. In CSV, `author = editor` dropped `Nan,Nan` and kept `inf,Infinity`.

**Cause.** [The fix for NaN in CSV](nan-of-csv-is-the-latest.md) took two fields for numbers even if both were only words.

**Fix.** One of the two must have digits, or be a number of JSON or of a directory's name.

**Test.** `NotFiniteValuesTest.twoWordsOfCsvAreText`.

**Cost.** In columns of doubles, `NaN = NaN` and `NaN > -inf` hold again, as in 0.2.0. One record cannot tell them from names. `twoFieldsWithoutDigitsAreComparedAsNumbers` shows it.

**Since then** [stated types](../../decisions/stated-types.md) have replaced this fix, its cost and its tests.
