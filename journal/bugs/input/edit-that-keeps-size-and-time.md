# An edit that kept size and time mixed two versions of a file

Date: 2027-01-09. Status: partly fixed.

**Found** by reading the manual. On real processes, PageRank ended with status 0 while two files of one size and time took turns under its input's name.

**Cause.** The first read has no checksum to compare with, and a file's splits are read at different times.

**Fix.** The driver notes the ctimes of local files before the first read. If one has moved afterwards, every split is read again and must have its first checksum. Putting ctime or inode into the file's version would be simpler, but would fail a job for `chmod`, a hard link, or a file that was put back.
That covers graphs and cached records. Inputs that kernels read later, such as uncached records and `--start`, have no first checksum; one would cost each of them a whole read. Vectors were not tried.

**Test.** `ScanStageTest.fileWhoseChangeTimeMovesDuringTheFirstReadIsCompared`, seen to fail without the fix. On real processes, the swap now fails PageRank with numeric and with text ids, and repeated `chmod` does not. `SameSizeAndTimeTest` shows what is left, and is expected to fail.

**Cost.** Two more `stat` calls for each local file that has several splits or over 1 MiB. A `chmod` during the load doubles its reading and its temporary space.
