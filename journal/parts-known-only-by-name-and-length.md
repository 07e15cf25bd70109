# Some commits know their moved parts only by name and length

Date: 2027-01-06. Status: open.

**Found by** a developer, as what [an earlier fix](commit-mixes-parts-copied-back-without-marker.md) leaves. A job fails in its commit, and somebody copies old parts of the same lengths back, without their `_SUCCESS`. The commit is then finished over parts of both runs in three cases:

- Build 33b22c0c or an earlier one prepared it, and so recorded no versions.
- The whole directory was copied, so that every file has a new version.
- The output is on a Hadoop connector other than those for HDFS and local files, whose renames may change a version.

**Tried.** Giving up whenever a version differs. That destroyed the only whole output of a directory that had merely been moved (`new-file-times-give-up-a-failed-commit`), and was undone.
A checksum of each part, recorded by its writer, would settle the last two cases; it was not tried. Nothing can settle the first, since nothing more was recorded.

**Test.** `OutputDirectoryTest.anOldPartOfTheSameLengthIsNoticedWithoutVersions`, which is expected to fail in each case.

**Affected.** Only an output into which files were copied between a failed commit and its end. Run that job again.
