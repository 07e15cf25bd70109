# dedup failed at its end on an id that the output cannot hold

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of 356f5e24, as `dedup-fails-at-its-end-on-an-id-that-the-output-cannot-hold`. One id with a line break failed the job after all its rounds.

**Cause.** Its parser did not check ids against the output. Nor did the reader of Common Crawl's lists of names.

**Fix.** Both do. Such a document is a bad record, and such a name fails the load.

**Test.** `DedupTest.idThatTheOutputCannotHoldIsABadRecord`, and `InputFormatsTest.listedNameThatTheOutputCannotHoldIsRefusedByTheLoad`. They failed without the fix.

**Cost.** None.
