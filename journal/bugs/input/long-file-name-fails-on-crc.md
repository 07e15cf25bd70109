# The look for Hadoop's checksums failed jobs whose input had none

Date: 2027-01-06. Status: fixed.

**Who found it.** A tester of [the fix that caused it](crc-file-is-ignored-for-zstd.md) for zstd and Parquet. A tester of the connectors found the case of S3 by reading.

**How it showed.** An input with a name of over 250 bytes failed its job with "File name too long" (`long-file-name-fails-on-crc`). Hadoop's snappy and lz4 did so in a984cfef too.

**The cause.** `.NAME.crc` is five bytes longer than the name, and any error in looking for it counted as the store's. S3 also answers 403 for a missing key, to those who may not list the bucket.

**The fix.** Both errors mean that there is no such file.

**The test.** In `ListingTest`, `fileWhoseNameLeavesNoRoomForChecksumsIsRead` and `fileIsReadThoughTheStoreDeniesAccessToItsMissingChecksums`.

**The cost.** None. No result was affected.
