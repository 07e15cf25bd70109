# After a cluster was erased, a running client read another table

Date: 2027-01-06. Status: fixed.

**Found by** a tester of the clients, as `java-client-reads-other-table-after-restore`. Tables were restored into an erased cluster, and a `PublishedTable` that had stayed open returned the rows of another table.

**Cause.** A lookup named only a version number, and those start from 1 again.

**Fix.** A lookup also carries a fingerprint of the table's name, job, columns and size. If that differs, the version counts as gone, and the client asks for the latest again.
A scan of a `TableSnapshot` carries it too.

**Test.** `PublishedTablesTest.lookupThatWasMeantForAnotherTableWithThatVersionNumberGetsNoRows`. **Cost:** up to 10 bytes for each lookup. **Affected:** no stored data.
