# Ids that pandas saved as a range were lost

Date: 2027-01-09. Status: fixed.

**Found** by an independent check of the clients. k-means numbered the vectors from 0, and `--seeds` read the scores as ids.

**Cause.** pandas saves an evenly spaced index only in the footer, which was not read.

**Fix.** A named range is the last column, as any other index is, if its length is that of the file.

**Test.** `ParquetInputTest.namedRangeIndexOfPandasIsAColumnIfItFitsTheRows`, seen to fail without the fix.

**Cost.** Such a file has one more column, so a job may now ask for `--columns`.
