# A rename can change how a serving job's input is parsed

Date: 2027-01-06. Status: open.

**Found by** a developer, by reading the code. A serving job of an earlier release, or with too many files to digest, [knows its input by checksums](new-times-strand-serving-job-without-digests.md). If `names.txt` is renamed to `names.csv`, the next recovery reads the same bytes, but takes the quotes off its fields. Unless that changes the number of fields, the job goes on with other records.

**Cause.** The checksums cover only bytes. Such a job recorded its files' names only in one hash with their times, so a new name cannot be told from a new time.

**Considered.** Refusing both, as a984cfef did. That makes a job's acknowledged updates and its backups unusable once the old times are lost, which any plain copy does.
Recording the names now would help only jobs that have not yet met the rename, and would change what is stored; it was not tried.

**Test.** `ServingStateTest.jobOfTheFirstReleaseNoticesARenameThatChangesHowAFileIsParsed` is expected to fail.

**Affected.** No release up to a984cfef. Only such a job whose input file gained or lost `.tsv` or `.csv` while it served or was backed up.
