# A repeated delete of an old queue deleted another

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of 356f5e24, as `repeated-delete-of-an-old-queue-deletes-another`. The second `DeleteQueue("shop.test.")` removed the 1,000 URLs of `shop.test`.

**Cause.** A key meant its stored spelling only while that queue existed, and then the host.

**Fix.** [Stored queues are converted once](../../decisions/frontier-conversion.md). A delete under a former key removes only the URLs that are spelt so, however often it is sent.

**Test.** `QueueKeysTest.deleteUnderAFormerKeyRemovesOnlyThatSpellingHoweverOftenItIsSent`. It failed without the fix.

**Cost.** Such a delete reads the host's whole queue in one round.
