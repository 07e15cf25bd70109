# A jar that the store lost was not written again

Date: 2027-01-10. Status: fixed.

**Found by** an independent check of the stores. S3 lost a serving job's jar, and updates went on. A cluster that started from the store could not run the job.

**Cause.** The audit of the records counted only the log's files. Jars were looked for at a snapshot, and only by name.

**Fix.** Each audit lists the jars, and reads them back against their digests. A damaged one is replaced by a rename, so that a write which fails cannot spoil a copy that only failed one read. It costs one more listing every 10 s, and the reads.

**Test.** `StoredRecordsTest.jarThatIsLostOrDamagedIsWrittenAgain`, which fails without the fix, and the case of this name.
