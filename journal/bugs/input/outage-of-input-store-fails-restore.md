# An outage of the job's store failed a restore that had copied everything

Date: 2027-01-07. Status: fixed.

**Who found it.** A tester of the operator's tools.

**How it showed.** The job's input was on S3, which was down for 90 s. `restore` exited with 1 after 22 s, and its copies were discarded (`outage-of-input-store-fails-restore`).

**The cause.** Admission gives up on a store after three tries, and that ended the restore.

**The fix.** The leader keeps the copies, and tries the admission again until the command gives up.

**The test.** `ServingStateTest.restoreWaitsForTheStoreOfItsInputUntilItsTimeLimit`.

**The cost.** None.
