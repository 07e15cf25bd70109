# `--changes-since` took a new Delta table for the old one

Date: 2027-01-09. Status: fixed.

**Found** by an independent check of the clients, in `changes-since-misses-that-delta-table-was-made-anew`. After `DROP` and `CREATE`, the graph kept old links and lacked new ones, and the job succeeded.

**Cause.** A Delta table that is made anew counts its versions from 0 again, and nothing recorded which table the number belonged to. Iceberg's numbers are random, so there the job was refused.

**Fix.** A graph remembers the id of each Delta table that it was made from, by the table's directory: see `SourceTables`. They travel as hidden counts of the load, which are recorded and kept already, so no stored record changed. A saved graph has them in the file `source-tables`.
Comparing the table's time of creation with the graph's would need no record, but would refuse a table of changes that was begun after the import.

**Test.** `DeltaTablesTest.changesSinceAVersionOfATableThatWasMadeAnewAreRefused` for saved graphs, and the case for kept ones.

**Cost.** An import reads the metadata of each Delta table once more.

**Not covered.** A graph of 0.2.0 has no ids until its next import or change. A graph remembers about 1,000 tables.

**Also.** A job on a kept graph did not see which versions of its tables the listing had fixed, and took the latest in that listing. `KeptFiles` now passes them on.
