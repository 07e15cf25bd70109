# A serving job over many files failed as it digested them

Date: 2027-01-06. Status: fixed.

**Found by** a tester of [the fix that caused it](touched-input-strands-serving-job.md), as `serving-job-on-many-files-fails-to-digest`. With 190,000 of Spark's parts, the list of files outgrew a message, and the job failed.

**Cause.** One step and one record held an entry for every file, even for hidden ones such as `.crc` files, which nothing reads.

**Fix.** Hidden files are left out. If the record would exceed 16 MiB, which takes about 70,000 files, the job records no digests and says so.

**Test.** `ServingStateTest.inputOfVeryManyFilesIsServedAndKnownByItsContent`.

**Cost.** Such a job knows its files by their times, as 13fc7636 did, so the earlier bug remained for it [until the record was made smaller](touched-file-among-many-strands-serving-job.md). **Affected:** 13fc7636 did not have this one.
