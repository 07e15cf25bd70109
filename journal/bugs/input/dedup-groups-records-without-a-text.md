# dedup grouped records of JSON that had no text

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of the clients. Records with `body` in place of `text` were duplicates of each other.

**Cause.** A member that is left out counted as an empty text.

**Fix.** Such a record matches no other. It is not refused, since Spark leaves out nulls.

**Test.** `ExportedFilesTest.documentsThatLeaveOutTheTextAreNoDuplicates`.

**Cost.** None.
