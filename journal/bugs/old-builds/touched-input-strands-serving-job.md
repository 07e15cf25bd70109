# A new time on an input file stranded a serving job's updates

Date: 2027-01-06. Status: fixed.

Found by the independent review of 13fc7636, in the case `touched-input-strands-serving-job`. A job knows its input files by their
versions, which on a local disk are their times. After a copy or a restore of the file system, a serving job failed at its next
recovery, and so did every restore of its backups, though the bytes were the same.

After a serving job's first load, its workers now digest every input file with SHA-256, and the digests are recorded with the
inputs' layouts, so backups have them too. In a later epoch they digest the files whose versions differ. Where the content is the
same, every kind of input table is shown the recorded version (`InputVersions`). Other content still fails the job, which can be
resumed once the old bytes are back. Three tests in `ServingStateTest`, such as
`graphThatIsWrittenAgainWithTheSameBytesStrandsNoUpdate`, show it. The checksums of splits could not serve: files that only
kernels read have none, and nor have those on HDFS or S3.

The cost, not measured, is one more read of a serving job's input when it starts, and at each recovery while the versions differ.
The record is new in stored format 6. A job of an earlier release gets it at its first recovery; until then, and in its earlier
backups, the files still need their old times.
