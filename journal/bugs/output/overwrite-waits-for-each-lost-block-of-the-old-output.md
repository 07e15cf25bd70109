# `--overwrite` waited for each lost block of the old output

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of [the fix](moved-directory-stops-a-commit-over-sparks-output.md) that caused it. Over an output of Spark whose DataNode had died, a commit waited about 13 s for each part.

**Cause.** The old parts are read for their checksums. That went on after a failure, and HDFS retries each read. A named pipe among them would never have opened.

**Fix.** Reading stops at the first failure, and a file of no length is not opened. There is no deadline, since this code has no clock: reads that are slow but succeed are bounded only by their size and number.

**Test.** `OutputDirectoryTest.overwriteOpensNoEmptyOldFileAndNoneAfterOneThatFails`, seen to fail without the fix, and the case of this name.

**Cost.** One failed read is still waited for. The files after it are known only by their versions, so if the commit fails and its directory is copied, they must be moved away.
