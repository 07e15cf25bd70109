# A serving job without digests could recover with changed input

Date: 2027-01-06. Status: fixed.

**Found by** a tester of the fixes, as `upgraded-job-reads-changed-broadcast`. A serving job of an earlier release had a broadcast of uncached records, and `--max-bad-records`. After its file was edited, the next recovery took the new content, with no error.

**Cause.** [An earlier fix](new-times-strand-serving-job-without-digests.md) left it to the reads to notice a change, if every split had a checksum. A reload does not read uncached records, and a broadcast compares no checksums.

A developer found a second gap by reading the code. A graph read only the splits that a lost worker needed. If a file's length changes a little, its first split ends elsewhere, but may be read in the same blocks and have the same checksum. Links could then be lost or doubled.

**Fix.** Records go by their checksums only if they are cached. A graph whose files have other versions reads and compares every split, if it must read any (`Scan.mustReadAll`). Vectors keep their recorded bounds, and needed no change.

**Test.** `ServingStateTest.jobOfTheFirstReleaseBroadcastsNoChangedRecords` and `graphThatGoesByChecksumsComparesAllAfterLosingOneWorker`. The second shows that every split is compared, and not the wrong links themselves.

**Cost.** Such a job needs the old times of uncached records, as in a984cfef. If its graph's files have new times, a recovery that reads any of them reads them all; not measured.

**Affected.** No release: only builds since ca555c9b, for a serving job of an earlier release or with too many files to digest, whose input was edited.
