# A submission waited without limit while its job ran

Date: 2027-01-10. Status: fixed.

**Found by** a reading of the code, and confirmed in the simulator. The store failed just after the job had been recorded.

**Cause.** The acceptance waited for the store, and only the wait before the record had a limit.

**Fix.** After 150 s the client is told that the job runs, that the store lacks it, and why.

**Test.** `StoredRecordsTest.submitterIsToldIfTheStoreFailsJustAsItsJobIsRecorded`, which fails without the fix.
