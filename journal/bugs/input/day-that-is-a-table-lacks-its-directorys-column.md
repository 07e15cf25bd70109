# A day that was a table lacked its directory's column

Date: 2027-01-09. Status: fixed.

**Found** by an independent check of the clients, in `day-that-is-a-table-lacks-its-directorys-column`. In `crawl/day=*`, the day of a Delta table was null, so `--where` dropped its links and `--latest-by` took an older day.

**Cause.** A table's files took no columns from directories, since its log gives the partitions. That holds only within the table.

**Fix.** `TableColumns` reads the names down to the table's own directory. A column of the table wins.

**Test.** `DeltaTablesTest.directoriesAboveATableSupplyColumns`.
