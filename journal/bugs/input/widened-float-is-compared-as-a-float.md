# A widened column kept its old type in old files

Date: 2027-01-09. Status: fixed.

**Found** by an independent check of the clients, in `widened-float-is-compared-as-a-float`. After `ALTER COLUMN score TYPE double`, `score > 0.1` dropped a row that Spark keeps, and a compaction changed the answer.

**Cause.** A value had the type of its file, and the table's log did not tell floats from doubles. So too for Delta's integers that became doubles or decimals, for decimals that gained digits, and for a partition's float, which was read as a double.

**Fix.** `TablePart.Column` has the width of a real and the scale of a decimal, and `ColumnChunkReader` gives each value that type. Wider integers, and dates that became timestamps, were right already. ORC is never a part of a table.

**Test.** `DeltaTablesTest.valueHasTheTypeThatItsColumnHasNow`.
