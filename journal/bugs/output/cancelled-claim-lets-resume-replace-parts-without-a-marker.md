# A resumed commit replaced copied parts that had no marker

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of [the fix for a whole output](cancelled-earlier-claim-lets-resume-replace-a-later-output.md). A commit failed, an earlier failed job with that output was cancelled, and `resume` replaced parts that had been copied there.
Stopping a commit at each of its requests then showed the same just after it had revoked earlier claims, and, with no earlier claim at all, once it had discarded the old files. So did removing the old output while the job ran.

**Cause.** `PreparedOver` took every change for an earlier claim's commit once that claim had gone. It recorded nothing of an empty directory. After the discard, old files were known only by name.

**Fix.** One rule replaces those guesses: a commit replaces only the files that it recorded when it prepared, and those that an earlier claim's commit is known to have written, by that claim's checksums or its marker. It copies both into its own staging directory before it removes them.

**Test.** `OutputDirectoryTest.whereverACommitStopsItReplacesNoPartThatIsCopiedThereAfterwards` and `commitIsGivenUpForALaterOutputEvenIfTheOldOneWasRemovedWhileTheJobRan`, seen to fail without the fix, and the case of this name.

**Cost.** A few requests for each earlier claim. What such a claim moved after this commit prepared is read once more. If it has published whole since then, its marker knows its parts only by their lengths.
