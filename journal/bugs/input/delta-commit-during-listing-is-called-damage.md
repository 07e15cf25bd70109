# A commit during the listing was called damage

Date: 2027-01-09. Status: fixed.

**Found** by an independent check of the connectors. With a writer appending, a healthy file was "missing or damaged". Iceberg had the same bug.

**Cause.** The table's directory was listed before its log, so the log could name files that the listing lacked.

**Fix.** The version is pinned first, and the table is listed after that. See [the decision](../../decisions/pinned-tables.md).

**Test.** `TableLogsTest.tableThatGainsACommitAfterEveryListingIsReadAtOneSnapshot`, seen to fail without the fix.

**Cost.** A table's top directory and its log are listed twice.
