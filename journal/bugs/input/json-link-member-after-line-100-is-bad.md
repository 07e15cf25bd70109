# A field of the links that first showed after line 100 failed `--columns` and `--skip-if`

Date: 2027-01-09. Status: fixed.

**Found** by an independent check of the graph jobs. A good line was refused: "expected one value".

**Cause.** That of [the same in `--where`](json-field-of-links-after-line-100-is-a-bad-record.md). A job's own parser could not read a list that first showed so late either.

**Fix.** The search looks only at the names in each line. For a job's parser, a column that the first lines lack is a list if its first value is.

**Test.** `ColumnBindingTest.fieldOfLinksMayFirstShowLateInAFile`, seen to fail without the fix. `RecordInputTest.listsMayFirstShowLateInAFileOfJson` was written after the fix.

**Cost.** None.
