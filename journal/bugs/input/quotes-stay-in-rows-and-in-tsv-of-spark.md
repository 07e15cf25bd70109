# Quotes stayed in the ids of rows, and of Spark's TSV

Date: 2027-01-09. Status: fixed.

**Found by** a search for more cases of [a like bug](quoted-fields-of-tsv-lose-links.md). With `--rows`, the field `"a#x b"` gave the pages `"a#x` and `b"`. Spark's `"a\"b"` kept its quotes and backslash.

**Cause.** Rows have a parser of their own, which knew no quotes, and the other knew only doubled ones.

**Fix.** Both use one rule, which takes either escape; no field is well formed in both ways. A row's field is unquoted before it is split into targets. If the first lines all start with a quoted field, every quoted field of the rows is unquoted.

**Test.** In `ExportedFilesTest`: `quotesInRowsMayEncloseSeveralTargets`, `rowsMayHaveEveryFieldInQuotes` and `backslashesOfSparkEscapeQuotes`.

**Cost.** An id that really is `"a\"b"` must be quoted again. A row's field whose quote stays open for 16 MiB is a bad record.
