# Quoted ids in lists missed their pages

Date: 2027-01-09. Status: fixed. No release had it.

**Found by** an independent check of [the fix for quoted TSV](quoted-fields-of-tsv-lose-links.md). DuckDB's `"http://spam/#/x"` lost its quotes among the edges, but not in a list of one column or in `--start`. A removed page kept its links, and a seed got no rank.

**Cause.** Only a field beside a tab was unquoted, and none in a file of values.

**Fix.** The rule applies to every field of text, except in files named as a job's output. To add only lists would have parted them from edges that are written with spaces.

**Test.** `ExportedFilesTest.quotedIdIsTheSameInEveryFile`, and the case of this name.

**Cost.** An id that really is `"#1"` must be written `"""#1"""` between spaces too, and in a renamed output.
