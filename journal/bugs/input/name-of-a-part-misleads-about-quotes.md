# Quotes were misread in files named like parts

Date: 2027-01-09. Status: fixed.

**Found** by reading the fixes for quotes, and reproduced on real processes. `graph load` of a job's own output left out the page `"#1"`. The seed `"a#x"` of DuckDB got no rank from a file named `part-00000.txt`.

**Cause.** A part whose ids all had quotes, as a small one may, was taken for CSV. And a part with any suffix was taken for a job's output, whose quotes stay.

**Fix.** Only the names that jobs give count: no suffix or `.tsv`, and any for compression. In such a file, lines of one quoted id and numbers keep their quotes.

**Test.** `ExportedFilesTest.quotesStayInAPartWhoseIdsAllHaveThem` and `partNamedAsNoJobNamesItIsUnquoted`, seen to fail without the fix.

**Cost.** Such lines from R, in a file named `part-00000.tsv`, need `--csv` or another name.
