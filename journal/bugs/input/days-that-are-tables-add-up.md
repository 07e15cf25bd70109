# Days of changes added up if one was a table

Date: 2027-01-09. Status: fixed.

**Found** by an independent check of the clients, in `days-that-are-tables-add-up`. With `--changes 'changes/day=*'`, links of earlier days stayed, and the job succeeded.

**Cause.** One table is one batch, whatever its files are called. `GraphFiles` applied that to any path that held a table.

**Fix.** `ChangeBatches` sees every path, and takes a table for one file in its directory.

**Test.** `DeltaTablesTest.daysThatAreTablesApplyInOrder` and `tablesWhoseNamesGiveNoOrderAreRefusedAsChanges`.

**Cost.** A glob of tables whose names show neither days nor parts is refused, as one of plain directories is.
