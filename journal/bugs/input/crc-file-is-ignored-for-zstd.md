# Damaged zstd and Parquet were read, although Hadoop's checksums showed the damage

Date: 2027-01-06. Status: fixed.

**Who found it.** A tester of the clients and connectors.

**How it showed.** One changed bit in a zstd frame without a checksum gave another graph, with exit 0, although the `.crc` file beside it no longer matched (`crc-file-is-ignored-for-zstd`).

**The cause.** [The earlier fix](one-damaged-bit-gives-another-graph.md) compared only Hadoop's snappy and lz4 with that file. But checksums are optional in zstd and lz4 frames, and a Parquet footer has none.

**The fix.** Those formats are compared too, except on HDFS and S3, which check their own. Each split of a Parquet file checks its own range.

**The tests.** `ListingTest.zstdIsComparedWithTheChecksumsBesideIt` and `ParquetInputTest.everyByteOfEverySplitIsComparedWithTheChecksumsBesideTheFile`.

**The cost.** A file that has a `.crc` file is read once more, with the columns that the job does not need. Not measured.
A file that was replaced without its `.crc` file is refused, as Hadoop refuses it. That goes for a serving job of a984cfef too, when it next loads: remove the `.crc` file, and resume.

**Earlier results** are affected only if such an input was damaged on a local or mounted disk.
