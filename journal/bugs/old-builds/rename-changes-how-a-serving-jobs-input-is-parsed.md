# A rename changed how a serving job's input was parsed

Date: 2027-01-06. Status: fixed.

**Found by** a developer, by reading the code. A serving job of an earlier release, or with too many files to digest, [knows its input by checksums](new-times-strand-serving-job-without-digests.md). If `names.txt` was renamed to `names.csv`, the next recovery read the same bytes, but took the quotes off its fields. Unless that changed the number of fields, the job went on with other records.

**Cause.** The checksums cover only bytes. Such a job recorded its files' names only in one hash with their times, so a new name could not be told from a new time.

**Fix.** If that hash differs, the job first tries to show that the names are the same. Its digests have them, or its options name each file. A job with too many files now records one hash of their names, at its first load or its next recovery.

Otherwise each split of text is also parsed as under the other suffixes (`RenameCheck`). A suffix under which the read fails cannot have been the first, and one that gives the same fields does no harm. That settles the usual files.
If another suffix gives other fields, nothing that was recorded can tell which the job had. It then fails, and asks for the old name, or for an empty file `_same-names` in the input's directory, by which the user says that only the times are new. The names are recorded at that load, so the file can then be removed.

**Considered.** Refusing every new time, as a984cfef did. That puts a job's acknowledged updates and its backups out of reach after any plain copy.

**Tests.** In `ServingStateTest`, the two that begin with `jobOfTheFirstReleaseNoticesARename`, `jobOfTheFirstReleaseLearnsItsFilesNamesAtItsFirstRecovery` and `jobWithTooManyFilesToDigestKnowsTheirNames`. The two that end in `NeedsNoConfirmation` show that a plain copy still passes. The case of this entry's name upgrades a job of 13fc7636.

**Cost.** A recovery that knows neither the names nor the times parses text up to four times; not measured. After a plain copy it can need `_same-names`: for one column with quotes, for `--columns` of a file with both tabs and spaces, or for a file with fewer lines than `--max-bad-records` allows.
The hash of the names is one more entry among the digests, so the stored format keeps its number.

**Affected.** No release up to a984cfef. Only such a job whose input file gained or lost `.tsv` or `.csv` while it served or was backed up.
