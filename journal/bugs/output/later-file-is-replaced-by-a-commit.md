# A commit replaced a user's file that had appeared meanwhile

Date: 2027-01-09. Status: fixed.

**Found** by an independent reading of the manual's caveats, and shown by tests.

**Cause.** A job that took over a claim took all that was named like output for the earlier job's. A commit that was taken up again did not look at the names that it had yet to fill.

**Fix.** Such a file must be in the present marker, or another claim's plan must show that it moved the file there. Each job writes those names down for the next, since its own commit removes the plans. A resumed commit compares a file in its way with the staged checksum. Otherwise the job fails until the file is moved.
A file is still replaced if it comes between the last look and the move.

**Test.** `OutputDirectoryTest.aLaterFileAlsoStopsAJobThatTookOverAClaim` and `anInterruptedCommitWaitsForALaterFileToBeMovedAway`, seen to fail without the fix. `aLaterFileIsKeptBesideAnotherClaimsUnfinishedCommit` was too.

**Cost.** A few more requests in those two cases.
