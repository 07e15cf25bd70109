# An edit that kept size and time mixed two versions of a file

Date: 2027-01-09. Status: fixed.

**Found** by reading the manual. On real processes, PageRank ended with status 0 while two files of one size and time took turns under its input's name.

**Cause.** The first read has no checksum to compare with, and a file's splits are read at different times.

**Fix.** The driver notes the ctimes of local files before the first read. If one has moved afterwards, every split is read again and must have its first checksum. Putting ctime or inode into the file's version would be simpler, but would fail a job for `chmod`, a hard link, or a file that was put back.
That covers graphs, cached records and vectors, whose headers are then compared too.

Inputs that kernels read later had no first checksum, or only one that died with its worker. The first load now reads their local files, and records the checksums. A checksum covers the bytes that were read, and only a kernel says whether `--start` or `--seeds` has numbers or text, so they are read in each way. The driver reads a broadcast input, since workers read that in other splits.

Two cheaper designs were rejected unbuilt. A checksum of a split's raw bytes misses the row groups of Parquet that reach beyond it. Checksums of all blocks would read every unused column, and each worker would need them all.

**Test.** `ScanStageTest.fileWhoseChangeTimeMovesDuringTheFirstReadIsCompared`, seen to fail without the fix. On real processes, the swap now fails PageRank with numeric and with text ids, and repeated `chmod` does not. `SameSizeAndTimeTest` and `EditedVectorsTest` cover the other inputs, and were seen to fail without the fix.

**Cost.** Two more `stat` calls for each local file that has several splits or over 1 MiB. A `chmod` during the load doubles its reading and its temporary space. On local and mounted files, the first load reads uncached records, broadcast inputs and anchors once more, `--start` twice and `--seeds` four times. Recoveries read no more than before, and neither do jobs on HDFS or S3.
