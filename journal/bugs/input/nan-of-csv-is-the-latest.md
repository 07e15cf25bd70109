# NaN in CSV was the latest record

Date: 2027-01-09. Status: fixed.

**Found** by an independent check of the clients, in `nan-of-csv-is-the-latest` and `two-columns-of-csv-compare-nan-as-text`. With `--latest-by`, a record without a time replaced the latest fetch, and the job succeeded.

**Cause.** Only a NaN of a typed column became null. As text it was compared with a number as Java's greatest double. `--where` had the same mistake between two fields: `NaN > 5` and `-inf > -5` held, by the order of text.

**Fix.** `Values.isNotFinite` knows the spellings, now with `-nan`. `--latest-by` reads them as it reads the doubles. In a condition they are numbers where the other field of CSV spells one in digits, or one is a number of JSON. Beside a string of the condition a field stays text, so `lang = 'nan'` still finds that language.

**Test.** `NotFiniteValuesTest`.

**What failed.** Two such words were first taken for numbers too, [which broke columns of names](words-like-nan-in-text-columns-compare-as-numbers.md).
