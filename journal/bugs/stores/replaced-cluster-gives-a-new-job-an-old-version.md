# A cluster that may have been replaced gave a new job its old versions

Date: 2027-01-10. Status: fixed.

**Found by** a reading of the code, and confirmed in the simulator. Long after its lease had ended, a cluster accepted a job with another store, which read the live version of a table.

**Cause.** Reads needed the lease, but pinning a version for a job did not. Nor did the check of `--attach`.

**Fix.** Accepting a job that reads a table or graph, opening a table that is not yet pinned, and that check all need the lease. So they too wait from 30 s into an outage of the store.

**Test.** `StoredRecordsTest.clusterThatMayHaveBeenReplacedGivesANewJobNoVersion`, which fails without the fix.
