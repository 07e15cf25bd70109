# A new time on one of very many input files stranded a serving job

Date: 2027-01-06. Status: fixed.

**Found** by a tester of [the fix for very many files](serving-job-on-many-files-fails-to-digest.md), as `touched-file-among-many-strands-serving-job`.

**Cause.** The record of digests held each file's whole path, and one step held every entry twice. So beyond 16 MiB, about 70,000 files, nothing was recorded.

**Fix.** A hash of 64 bits stands for each path, and another for each digest, so a file takes about 55 bytes whatever its path. A recovery lists the input to find the files.
Digests and the versions to show travel in steps of 100,000 files. A job that had recorded nothing records its digests at its next recovery.

**Test.** `ServingStateTest.inputOfVeryManyFilesIsServedAndKnownByItsContent`. By hand, a job on 550,000 files recovered after all had been touched.

**Cost.** The record's type is unchanged, and full entries are still read. A release before this fix finds no file in the new entries, and so goes by times. The record may take 32 MiB, which is about 600,000 files;
a job with more still goes by times, and says so.

**Affected.** No results. A job that is stranded already needs its files' old times once more.
