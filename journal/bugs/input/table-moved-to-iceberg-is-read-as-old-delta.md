# A table that had moved to Iceberg was read by its old Delta log

Date: 2027-01-09. Status: fixed.

**Found** by an independent check of the connectors. All rows since the move were left out, with exit status 0.

**Cause.** Of two logs, Delta was always taken.

**Fix.** The log is taken that once had exactly the files of the other. If that does not decide, the directory is refused, and either log can be named. See [the decision](../../decisions/pinned-tables.md).

**Test.** `TableLogsTest.tableThatMovedFromDeltaIsReadAsIceberg` and `twoLogsThatHaveDivergedAreRefusedUnlessOneIsNamed`, seen to fail without the fix.

**Cost.** Both logs are planned once. A mirrored table is refused if both logs have deleted rows, or the live log has expired the other's version.
