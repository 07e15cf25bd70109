# The remains of an unfinished `hdfs dfs -put` were read

Date: 2027-01-09. Status: fixed.

**Found** by an independent check of the clients, from the code.

**Cause.** `NAME._COPYING_` is not a hidden name, and only a file that is still open was refused.

**Fix.** Such a file is refused.

**Test.** `ListingTest.fileThatHadoopIsStillCopyingIsRefused`, seen to fail without the fix.

**Cost.** None.
