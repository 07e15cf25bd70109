# Sound Parquet with the codec LZ4 was refused as damaged

Date: 2027-01-06. Status: fixed.

**Who found it.** A tester of the clients and connectors.

**How it showed.** A job failed on a file from Arrow once a page held over 256 KiB (`parquet-lz4-large-page-is-called-damaged`). `LZ4_RAW` was not affected.

**The cause.** Hadoop's codec has a buffer of that size, and Arrow writes a whole page as one block.

**The fix.** Such pages go through Tessera's own reader of Hadoop's blocks, which takes up to 64 MiB at a time.

**The test.** `ParquetInputTest.largePagesOfLz4AreRead`.

**The cost.** None is known. No result was affected.
