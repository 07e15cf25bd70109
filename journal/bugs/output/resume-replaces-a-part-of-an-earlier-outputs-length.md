# A resumed commit took a length for an identity

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of [an earlier fix](cancelled-claim-lets-resume-replace-parts-without-a-marker.md). After a failed commit, `resume` replaced a copied part that had the length of an old one, if an earlier claim had published meanwhile, or if the directory had been moved with `tar`.

**Cause.** A marker knew its parts only by their lengths, and so did `PreparedOver` once all times had changed.

**Fix.** `_SUCCESS` lists the CRC-32C that each part's writer computed. A file is replaced only if it has a recorded version, or the checksum of a file of the output that is being replaced.
Going by versions alone would give up every commit in a copied directory (`new-file-times-give-up-a-failed-commit`). Reading the old output at each commit would slow every job.

**Test.** `OutputDirectoryTest.inACopiedDirectoryAPartOfAnOldOnesLengthIsLeftAlone` and `whereverACommitStopsItReplacesNoPartThatIsCopiedThereAfterwards`, seen to fail without the fix; the case of this name, and `resume-in-a-moved-directory-replaces-a-copied-part`.

**Cost.** 11 bytes a part in the marker, and a few reads at each commit. In those two situations the leader reads the old parts. If they have no checksums, as in [a large output from Spark or 0.2.0](moved-directory-stops-a-commit-over-sparks-output.md), the commit is given up, or waits for them to be moved away. 0.2.0 takes the new marker for another program's.
