# `generate --part` deleted other programs' files

Date: 2027-01-06. Status: fixed.

**Found** by the independent review of 13fc7636, in `generate-part-deletes-spark-file`.

**Cause.** A part took every file that began with its prefix for its own, and Spark's files begin alike.

**Fix.** Without `--overwrite`, a part accepts only hidden files and those that are named exactly as generated parts of its kind are.

**Test.** `PartFilesTest`.

**Cost.** Parts can no longer be generated into a directory that has other content.

**Affected.** Files named `part-0000I-*` in the output of `generate --part I/N` were deleted.
