# Quoted fields of TSV lost links

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of the clients. DuckDB quotes every field with a `#`. The quotes stayed in the id, so `--normalize` dropped the link.

**Cause.** Quotes were recognised only if the header or every line began with one.

**Fix.** Between tabs, a field in quotes that holds a `#` or doubled quotes is unquoted, in any line. A refusal would let one odd link stop a crawl.

**Test.** `ExportedFilesTest.quotesThatAWriterOfTsvAddedAreNoPartOfAnId`.

**Cost.** An id that really is `"#1"` must be written `"""#1"""`.
