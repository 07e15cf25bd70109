# A silent store held up a backup to another place

Date: 2027-01-09. Status: fixed.

**Who found it.** An independent check of the operator's tools.

**How it showed.** A backup of 117 bytes to a sound directory had copied nothing after 75 s.

**The cause.** A worker had one queue for all shared storage, and so had the leader for each worker.

**The fix.** Both have queues for each storage.

**The test.** `ConfirmationTest.updateWaitsForASilentStoreWhileReadsAndBackupsDoNot`. It failed before the fixes, but for its update, so only the case shows this bug by itself. The case had updates acknowledged during the outage, and was replaced.

**The cost.** A worker may run several copies at once.
