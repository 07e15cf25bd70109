# A backup's manifest could have one copy on HDFS

Date: 2027-01-09. Status: fixed.

**Who found it.** A developer, by reading the code.

**How it showed.** It was not seen on HDFS.

**The cause.** The data files had their copies counted, and the manifest had not.

**The fix.** It is written as they are.

**The test.** `BackupCommandsTest.backupIsNotCompletedByAManifestWithTooFewCopies`, which was written after the fix.

**The cost.** A few more requests to the NameNode.
