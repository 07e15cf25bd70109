# A failed commit replaced a later output

Date: 2027-01-09. Status: fixed.

**Who found it.** An independent check of the operator's tools.

**How it showed.** A commit failed before it had moved a file. The next day's output was copied there, and a retry replaced that with the older one.

**The cause.** While its bin existed, a commit knew the old files only by their names.

**The fix.** It records their versions when it is prepared, and is given up if one has been written since. If the whole directory was copied, only lengths are compared, and while an earlier claim's commit could explain a change, only the marker. So the versions are recorded again once those claims are revoked. An independent check found that the first fix missed a first output beside an earlier claim, so new names count there too. A job that is resumed with staged parts now makes the check that other resumed jobs make; only the case `resumed-job-with-parts-replaces-a-later-output` shows that. That check first refused an old output of which parts had been deleted (`resume-is-refused-after-old-parts-are-deleted`), so a claim now keeps the versions that it found.

**The test.** `OutputDirectoryTest.commitThatMovedNothingIsGivenUpForAnOutputThatWasCopiedThereSince`, seen to fail without the fix.

**The cost.** About eight more requests in a commit that replaces an output.
