# A field of the links that first showed after line 100 failed `--where`

Date: 2027-01-09. Status: fixed.

**Found** by an independent check of the connectors. A good line was refused: "expected one value".

**Cause.** `TableCheck` looked for unseen columns with the parser for edges, which allows no list in its first column.

**Fix.** The search looks only at the names in each line.

**Test.** `ColumnBindingTest.fieldOfLinksMayFirstShowLateInAFile`, seen to fail without the fix.

**Cost.** None.
