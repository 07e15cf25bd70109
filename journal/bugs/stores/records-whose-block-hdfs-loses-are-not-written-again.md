# Records whose block HDFS had lost were not written again

Date: 2027-01-10. Status: fixed.

**Found by** an independent check of the stores. HDFS lost the one block of the records' snapshot, and kept its name. Updates were acknowledged on top of it, and `--from-store` was then refused.

**Cause.** The audit only counted names. Nothing read the files until the next snapshot, up to an hour later.

**Fix.** Each audit reads up to 32 files against their checksums, those that have waited longest first. A file rests one audit for each 4 MiB. Any failure to read begins a new log. Writes wait while files of up to 64 KiB are read, and [not for larger ones](reading-jars-back-stalls-all-updates.md). An idle cluster makes up to 3 reads a second.

**Test.** `StoredRecordsTest.logWithADamagedFileIsReplaced`, which fails without the fix, and the case of this name.
