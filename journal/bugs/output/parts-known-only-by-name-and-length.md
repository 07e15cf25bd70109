# Some commits knew their moved parts only by name and length

Date: 2027-01-06. Status: fixed.

**Found by** a developer, as what [an earlier fix](commit-mixes-parts-copied-back-without-marker.md) left. A job fails in its commit, and somebody copies old parts of the same lengths back, without their `_SUCCESS`. The commit was then finished over parts of both runs in three cases:

- Build 33b22c0c or an earlier one prepared it, and so recorded no versions.
- The whole directory was copied, so that every file had a new version.
- The output was on a Hadoop connector other than those for HDFS and local files, whose renames may change a version.

A developer, by reading the code, found the opposite error too: on a mounted store whose rename changes a file's time, a commit that was repeated was given up although nothing had changed.

**Cause.** A version says nothing once it has changed, and the commit had nothing else to go by.

**Fix.** Whoever writes a part computes its CRC-32C, which is kept in the staging directory. A moved part whose version is not the recorded one is read, and its checksum decides.

Earlier releases recorded no checksums, so for their parts no program can tell an untouched directory from one with an old part in it. Such a commit is now neither finished nor given up.
`resume` fails, keeps every file, and asks the user to make the file `_unchanged` in the staging directory if nothing was copied there. A commit of a984cfef needs that only if versions have changed.

**Test.** In `OutputDirectoryTest`: `anOldPartOfTheSameLengthIsNoticedWithoutVersions`, `aCommitIsFinishedOnAStoreWhoseMovesChangeTimes` and `aCommitOfAnEarlierReleaseIsKeptUntilTheUserVouchesForItsMovedParts`.
For a whole job, `OutputOwnershipTest.aMovedPartIsKnownByItsContentOnceEveryFileHasAnotherVersion`.

**Cost.** The driver writes one small file, `_checksums-*`, after each round that writes parts, and one for each file of the program's. Earlier releases ignore them, and no stored format changes.
Where versions have changed, one process reads all moved parts before `resume` or the next job finishes the commit, and before `cancel` answers. None of this was measured.
A commit that an earlier release left half done needs one step by hand.

**Affected.** Only an output into which files were copied between a failed commit and its end. Run that job again.
