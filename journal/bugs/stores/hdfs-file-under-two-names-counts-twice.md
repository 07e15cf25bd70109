# One file under two names counted twice

Date: 2027-01-06. Status: fixed.

The independent review of 13fc7636 found it. Files were compared by their locations, so on HDFS a doubled slash or another name of the
NameNode made a second file (`hdfs-file-under-two-names-counts-twice`).

Each store now gives a file's identity: its number on HDFS, its directory's inode on a local disk, and elsewhere its location with plain
slashes and `s3a` as `s3`. `HdfsIT` shows it. It costs a few more calls for each local file.

Results count such a file's records twice.
