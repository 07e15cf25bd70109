# A decimal partition became a double

Date: 2027-01-09. Status: fixed.

**Found** by an independent check of the clients. `--where` and `--latest-by` confused partitions of a Delta table that differ in their 17th digit.

**Cause.** A table's constants did not tell decimals from doubles.

**Fix.** They do now, in Iceberg too, and keep all their digits.

**Test.** `ColumnBindingTest.decimalPartitionOfATableKeepsAllItsDigits`, seen to fail without the fix.

**Cost.** None.
