# Files named `*.tsv.gzip` were split at spaces

Date: 2027-01-06. Status: fixed.

**Found** by a tester of the connectors, as `gzip-suffix-is-not-understood`.

**Cause.** Such a file was unpacked because of its first bytes, but `.gzip` was not known as a suffix for compression. So `.tsv` or `.csv` before it went unseen, and a file of no bytes passed for empty.

**Fix.** `.gzip`, `.bgz` and `.bzip2` are known. If a file's content is compressed, any other suffix after `.tsv` or `.csv` is taken for one of compression too.
A serving job that began with an earlier release goes on reading as it did. One of the release before this is known by its digests, which are written in full.

**Test.** `TabsTest.formatIsKnownBeforeAnySuffixForCompression`, `ListingTest.aCompressedOrParquetFileOfNoBytesIsDamaged` and `ServingStateTest.jobOfTheSecondReleaseKeepsItsDigestsAndItsRules`.

**Cost.** The readers keep one more set of old rules.

**Affected.** Results from such files are wrong if they are CSV with text ids, or have ids with spaces, or empty fields, or if one had been cut to no bytes.

**Mended after testing.** A tester of this fix found that a job of that release with too many files for digests was given the new rules (`upgrade-strands-serving-job-without-digests`).
An empty record now shows that release too. Every later record has one entry that stands for no file, and says which rules the job keeps. The same test shows it.
