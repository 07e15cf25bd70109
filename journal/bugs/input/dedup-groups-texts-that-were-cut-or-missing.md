# dedup grouped texts that were cut short or missing

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of `dedup`. Distinct documents became one group if a text was cut at its first space, if TSV had a quoted line break, or if a file lacked the texts' column.

**Cause.** Records for a graph tolerate all three.

**Fix.** `dedup` declares its records as prose: spaces never separate, every file needs both columns, and a quote that is never closed is refused until `--csv` or `--literal-quotes` says what it means. A null text is still an empty one.

**Test.** `DedupTest.spacesNeverCutATextShort`, and the two tests after it. They failed without the fix.

**Cost.** None.
