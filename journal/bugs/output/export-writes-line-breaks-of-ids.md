# An export wrote line breaks in ids as they were

Date: 2027-01-06. Status: fixed.

**Found** by the independent review of 13fc7636, in `export-writes-line-breaks-of-ids`. `table top` had the same mistake.

**Cause.** Only the path from a kernel to its part checked fields.

**Fix.** An export makes the same check, and `table top` refuses a row with a line break. Both exit with 2, and point to Parquet.

**Test.** `ExitStatusIT.rowsThatCannotBeWrittenFailTheCommand`.

**Cost.** An export looks at each byte of text once more; not measured.

**Affected.** Text and TSV exports of tables whose ids hold line breaks, or in TSV tabs, have false lines or fields.
