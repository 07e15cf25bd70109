# A store that could not be read passed for a damaged one

Date: 2027-01-09. Status: fixed.

**Who found it.** An independent check of the operator's tools.

**How it showed.** The workers were replaced while HDFS had its NameNode and no DataNodes. The job failed for "missing or corrupt" files.

**The cause.** Any error in reading a file that the store still listed counted as damage.

**The fix.** Before anything is given up, only a missing file or a wrong checksum counts. A file that merely cannot be read is still copied again while workers have it, and makes the copy `unknown`.

**The test.** `ConfirmationTest.storeThatListsFilesButCannotReadThemIsWaitedFor`, seen to fail without the fix.

**The cost.** If HDFS has lost the blocks for good, and the workers their copies, the job waits where it used to fail.
