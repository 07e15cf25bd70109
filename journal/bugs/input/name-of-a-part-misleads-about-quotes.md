# Quotes were misread in files named like parts

Date: 2027-01-09. Status: fixed. The rule below was replaced by [reading the manifest](../../decisions/output-manifest.md), which also settles a part whose ids all have quotes.

**Found** by reading the fixes for quotes, and reproduced on real processes. `graph load` of a job's own output left out the page `"#1"`. The seed `"a#x"` of DuckDB got no rank from a file named `part-00000.txt`.

**Cause.** A part whose ids all had quotes, as a small one may, was taken for CSV. And a part with any suffix was taken for a job's output, whose quotes stay.

**Fix.** Only the names that jobs give count: no suffix or `.tsv`, and any for compression.

**What failed.** Keeping the quotes in lines of one quoted id and numbers [misread the files of pandas and R](quotes-stay-in-edges-named-like-parts.md), and was undone.

**Test.** `ExportedFilesTest.partNamedAsNoJobNamesItIsUnquoted`, seen to fail without the fix. `quotesStayInAPartWhoseIdsAllHaveThem` is expected to fail.
