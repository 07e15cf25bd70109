# TSV output was not read back as it was written

Date: 2027-01-09. Status: fixed.

**Found** by reading the parsers. A line whose id starts with `#` was skipped, and ids that differ in the spaces around them became one.

**Cause.** All text had comments and padding, and TSV has no way to quote.

**Fix.** A file named like `part-00000.tsv` has no padding, unless ids are numbers. Nor has it comments then, unless it starts with `# `, or `--comment` or a header is given.
An empty field still reads as null, as `Fields.isNull` says. TSV has one spelling for both, and an output has no nulls, so nothing is lost.

**Test.** `AmbiguousTextTest.partOfTsvOutputHasNoComments` and `partOfTsvOutputKeepsTheSpacesAroundAnId`, seen to fail without the fix.

**Cost.** Such a file with other comments needs `--comment '#'`, and one with padding needs another name.
