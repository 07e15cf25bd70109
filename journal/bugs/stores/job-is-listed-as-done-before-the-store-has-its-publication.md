# A job was listed as done before the store had its publication

Date: 2027-01-10. Status: fixed.

**Found by** a reading of the code, and confirmed in the simulator. With a read-only store, `status` and the list of jobs said `done` after 2 s. A cluster that started from the store would have lacked the table.

**Cause.** Only the job's events waited for the store.

**Fix.** The publication adds the job to the unstored names, which a new leader inherits. Until the store has it, the job is shown as `running`, with the reason.

**Test.** `StoredRecordsTest.jobIsNotListedAsDoneBeforeTheStoreHasItsPublication`, which fails without the fix. The related suspicion, that a job with another store reads a version which the cluster's store lacks, was wrong: it pins the version, but opens it only later. `jobWithAnotherStoreReadsNoVersionThatTheClustersStoreLacks` holds with and without the fix.
