# Parquet files that were joined were read in part

Date: 2027-01-09. Status: fixed.

**Found** by an independent check of the clients, in `joined-parquet-files-are-read-in-part`. Of parts with one layout that `cat` had joined, only the first was read, and the job succeeded.

**Cause.** The last part's footer fitted the first part, and nothing asked about the bytes between.

**Fix.** If the footer leaves bytes unaccounted for, `FooterCheck` looks for one file's end beside another's start, where the last part would begin. A gap alone is no mistake: some writers leave one.

**Test.** `ParquetInputTest.filesThatWereJoinedAreNotReadInPart`.

**Cost.** One more read of at most 64 KiB for a file with such a gap.
