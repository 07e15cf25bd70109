# A read waited with the update that shared its batch

Date: 2027-01-10. Status: fixed.

**Found by** an independent check of the records. While the store took no writes, 9 of 10 Java reads of a key that nobody updated timed out.

**Cause.** `TableClient` batched reads and updates in one call, which the leader turns away whole.

**Fix.** Reads have their own batches. A client that mixes both sends up to twice as many calls.

**Test.** `TableClientTest.readIsAnsweredWhileAnUpdateOfTheSameMomentWaits`, which fails without the fix, and the case of this name.
