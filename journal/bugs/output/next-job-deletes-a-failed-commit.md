# The next job deleted a failed commit

Date: 2027-01-09. Status: fixed.

**Who found it.** An independent check of the operator's tools.

**How it showed.** A store went down just after a publication was recorded. It was too late to cancel the job, yet the next job deleted its staged files.

**The cause.** Whether a commit had begun was read from the store alone.

**The fix.** The leader tells a new job which of its failed jobs have a recorded publication, and those are finished first. Another cluster or an export still goes by the store.

**The test.** `OutputOwnershipTest.nextJobFinishesAFailedCommitOfWhichTheStoreShowsNothing`, seen to fail without the fix.

**The cost.** None.
