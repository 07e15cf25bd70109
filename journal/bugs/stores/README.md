# HDFS and S3

**Root cause.** A store's answer was believed although it can be late, partial or denied: a 404 was taken for absence, and an open file for a whole one.

[The index](../../INDEX.md) lists the entries of this folder.
