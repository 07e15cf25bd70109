# A rename changed what a serving job's parser read from the name

Date: 2027-01-07. Status: fixed.

**Who found it.** A tester of [the check for renames](rename-changes-how-a-serving-jobs-input-is-parsed.md).

**How it showed.** A serving job that [knows its input by checksums](new-times-strand-serving-job-without-digests.md) took a date from `Fields.file()`. The file was renamed, and after a recovery the job answered from other records.

**The cause.** The check took a name to matter only through its suffix. It also left out Parquet and whole lines, for which no suffix matters.

**The fix.** A read notes whether a parser, or a graph's filter, has asked for the name. If one has, in any format, and the job cannot show that the names are the same, it fails as it does for a doubtful suffix.

**The tests.** `ServingStateTest.jobOfTheFirstReleaseNoticesARenameOfAFileWhoseNameItReads`, and the case of this entry's name.

**The cost.** After a plain copy, such a job needs `_same-names` once, unless its options name each file or it has recorded the names.

**Affected.** No release up to a984cfef. Only such a job whose input file was renamed while it served or was backed up.
