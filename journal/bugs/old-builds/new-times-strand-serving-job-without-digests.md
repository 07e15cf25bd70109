# New times on its input stranded a serving job that had no digests

Date: 2027-01-06. Status: fixed where the first load recorded checksums.

**Found by** a developer, as what [the digests](touched-input-strands-serving-job.md) left. A serving job of build 13fc7636 has none until its first recovery, nor have its backups, nor has [a job with over about 600,000 files](touched-file-among-many-strands-serving-job.md).
After its input had been copied with new times, such a job failed with "the input changed", and its updates were out of reach.

**Cause.** A reload compared a hash of the files' names and times, and stopped there. Yet most loads also record a CRC-32C of each split, which every later read verifies.

**Fix.** For such a job, if the number of splits is the same and each has a checksum, the reads decide (`FileStore.goesByChecksums`). That covers graphs with any kind of id, vectors, and cached records. Other content still fails the job when it is read.

**Test.** `ServingStateTest.jobOfTheFirstReleaseKnowsItsInputByItsContent` and `inputWithTooManyFilesToDigestIsStillServed`.

**Cost.** At first this [let some changes through](upgraded-job-reads-changed-broadcast.md). For vectors it asks for each file's version at each recovery; not measured. Nothing stored changes.

**Affected.** No results. A job that was stranded can now be resumed or restored.

## What is left

No checksum was recorded for records that only kernels read, for a graph's tables of values, or for text and Parquet on HDFS and S3. A graph that is a saved one with changes lacks some, and those of build ab46c19e are not carried over for graphs and records.
For a job that has loaded such an input without digests, the same names and lengths with new times could hold the same bytes or others, and its records are the same either way. To go on could give wrong answers, so it still needs the old times.
`ServingStateTest.jobOfTheFirstReleaseKnowsInputWithoutChecksumsByItsContent` shows that, and is expected to fail.

A new job with that many files could record more, but not in the one message of 32 MiB that holds its digests now. Keeping them elsewhere would change the stored format and the backups, and was not tried.
One digest of all files would fit, but then a change to any file below the input, read or not, would strand the job.
