# A commit was finished over old parts that had been copied back

Date: 2027-01-06. Status: fixed.

**Found** by a tester of [the fix for failed commits](failed-commit-destroys-old-output.md), as `commit-mixes-parts-copied-back-without-marker`. After a job had failed in its commit, the old parts were copied back
without their `_SUCCESS`. Finishing the commit then put the new `_SUCCESS` beside parts of both runs.

**Cause.** A part that had been moved was known only by its length. Nor did anything look for old parts that no new one replaces, which come back if the old output had more.

**Fix.** The versions of the staged files are recorded with the plan. A commit is given up if a moved file has another version, or if a part has appeared that it does not list.
A copy on S3 may get another tag, so it carries its source's version as metadata.

**Test.** `OutputDirectoryTest.aCommitIsNotFinishedWithAnOldPartOfTheSameLength` and `S3FilesTest.movedObjectIsKnownThoughItsCopyHasAnotherTag`.

**Cost.** One more small file in the staging directory, `_versions-EPOCH`, which earlier releases ignore; the time was not measured. Parts on S3 have the metadata `tessera-moved-from`.
Lengths alone still decided for a commit that an earlier release prepared, and on Hadoop's connectors to other stores, whose renames may change a file's time.

**Affected.** Only an output into which files were copied between a failed commit and its end. Run that job again.

**Mended after testing.** A tester of this fix moved the whole directory to another disk, which gave its files new times, and the commit was given up (`new-file-times-give-up-a-failed-commit`).
If the staged marker had a new version too, lengths alone then decided (`OutputDirectoryTest.aCommitIsFinishedAfterAllItsFilesHaveGotNewTimes`). [Checksums now do](parts-known-only-by-name-and-length.md), in all of these cases.
