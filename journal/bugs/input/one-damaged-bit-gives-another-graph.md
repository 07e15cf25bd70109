# One damaged bit in a Parquet schema, or in Hadoop's snappy, gave another graph

Date: 2027-01-06. Status: fixed in part.

**Found** by a tester of the connectors, as `one-damaged-bit-gives-another-graph`, in a sweep over every byte of small files.

**Cause.** One bit of a Parquet footer makes an optional column required, and a page's definition levels were then read as ids. Hadoop's snappy and lz4 have no checksums, and the `.crc` file beside them was skipped as hidden.

**Fix.** A page of a required column is refused if it starts with the levels that an optional one without nulls would have. Hadoop's snappy and lz4 are compared with their `.crc` file, if there is one.
Serving jobs of earlier releases read as they did.

**What cannot be fixed.** Where no checksum covers a bit, its change can give another valid file, which no reader can tell from one that was written so. That holds for the literals of snappy without a `.crc` file,
for Parquet pages without checksums, and for a footer that stays consistent. The case `damaged-bit-without-checksum-goes-unnoticed` shows it.

**Test.** `ParquetInputTest.anOptionalColumnIsNotReadAsRequired` and `ListingTest.hadoopsSnappyIsComparedWithTheChecksumsBesideIt`.

**Cost.** One more request for each such snappy or lz4 file, and one more read if it has a `.crc` file. One more copy of the pages of required columns that Arrow wrote. Not measured.
A file that was replaced without its `.crc` file is refused, as Hadoop refuses it.

**Affected.** Results from files with such damage.
