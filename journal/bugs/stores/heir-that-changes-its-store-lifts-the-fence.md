# An heir that changed its store lifted the fence

Date: 2027-01-10. Status: fixed.

**Found by** an independent check of 0.4.0. The cluster that `--from-store` had made was given another store. The old cluster was then started, read 1 where the heir had 11, confirmed updates, and deleted the heir's files.

**Cause.** Leaving a store deleted `records/NAME` with the owners' files, which are the fence.

**Fix.** Only the logs are deleted. The owners stay, and the last is marked as having left.

**Cost.** A few empty files stay in a former store.

**Tests.** `RecordHistoriesTest.fenceStaysWhenTheHeirLeavesTheStore`, and the case `heir-that-changes-its-store-lifts-the-fence`.
