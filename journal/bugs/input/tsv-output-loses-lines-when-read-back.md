# Lines of TSV output were read back as comments

Date: 2027-01-09. Status: partly fixed.

**Found** by reading the parsers. A line whose id starts with `#` was skipped.

**Cause.** All text had comments, and TSV has no way to quote the sign.

**Fix.** A file named like `part-00000.tsv` has none, unless ids are numbers, it starts with `# `, or `--comment` or a header is given.

**Test.** `AmbiguousTextTest.partOfTsvOutputHasNoComments`, seen to fail without the fix.

**Cost.** Such a file with other comments needs `--comment '#'`. Open: spaces around a field are lost (`partOfTsvOutputKeepsTheSpacesAroundAnId`), and an empty field is missing.
