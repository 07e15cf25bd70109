# Reading a jar back held up all updates

Date: 2027-01-10. Status: fixed.

**Found by** an independent check of the fix that reads the records back, before any release. With a jar of 40 MiB and a store that gave 8 MiB/s, updates paused for 5 s after each snapshot.

**Cause.** Writes waited for the whole audit, and each new log forgot when its jars had been read.

**Fix.** Files of over 64 KiB are read beside the writes, until 4 MiB have been chosen, and a file's turn outlasts the log. Small ones are still read between writes: HDFS retries a lost block for many seconds, and nothing should be confirmed on top of it meanwhile.

**Test.** `StoredRecordsTest.largeJarIsReadBackWithoutHoldingUpUpdates`, which fails without the fix, and the case of this name.
