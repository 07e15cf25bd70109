# Parquet with bare LZ4 blocks was called damaged

Date: 2027-01-09. Status: fixed.

**Found** by an independent check of files.

**Cause.** Pages of the old LZ4 codec were read only with Hadoop's framing, which early Arrow left out.

**Fix.** A page whose framing does not parse is read as one bare block.

**Test.** `ParquetInputTest.lz4PagesMayLackHadoopsFraming`, seen to fail without the fix.

**Cost.** None.
