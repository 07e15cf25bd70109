# A full store freed nothing after a change of leader

Date: 2027-01-10. Status: fixed.

**Found by** an independent check of 0.4.0. After a restart with a full store, `table drop` and `cancel` deleted nothing there, so no update was confirmed again.

**Cause.** Deleting needed a first snapshot of the new leader in the full store. That rule stood in for another: a version that a publication has displaced must stay while the store's records call it live. A restore was not covered by it.

**Fix.** The catalog keeps exactly those versions until the store has the change. Any leader that sees itself as the owner deletes the rest.

**Cost.** A cluster that starts from a store which was full finds a dropped table or cancelled job without its files, as before under one leader.

**Tests.** `RecordHistoriesTest.newLeaderFreesAFullStoreOfWhatIsCancelledOrDropped`, `RecordHistoriesTest.fullStoreKeepsTheVersionThatItsRecordsCallLive`, and the case `full-store-frees-nothing-after-a-change-of-leader`.
