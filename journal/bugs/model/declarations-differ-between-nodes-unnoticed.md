# Declarations that differed between nodes went unnoticed

Date: 2027-01-06. Status: fixed.

Found by the independent review of 13fc7636, in the case `declarations-differ-between-nodes-unnoticed`. Messages name a table by
its position. A job that declared its tables in a loop over `Set.of`, whose order differs between JVMs, sent updates to the wrong
tables, and exited with 0.

Workers now report an outline of their declarations as they join an epoch, and the driver fails the job, naming the first
difference, unless all equal its own. The outline has the names and order of all handles, and the types, lifetimes and built-in
merges of tables. `SameAnswerTest.tablesThatOneWorkerDeclaresInAnotherOrderFailTheJob` shows it.

The cost, not measured, is a report of a few hundred bytes at the start of an epoch. Earlier results of such a job on real
processes may be wrong.
