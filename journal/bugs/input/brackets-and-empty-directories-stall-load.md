# A bracket in an input's path made the check for mounts quadratic

Date: 2027-01-07. Status: fixed.

**Who found it.** A tester of [the fix for markers under a mount point](../mounts/marker-hides-missing-mount-within-input.md), which caused it.

**How it showed.** `logs [2026]` had 8,760 directories, half of them without data. The job had not loaded after 400 s (`brackets-and-empty-directories-stall-load`).

**The cause.** Each such directory is named by a glob with the bracket quoted, and expanding that listed every directory from the bracket down.

**The fix.** The check goes straight to the quoted path (`Glob.expandQuoted`).

**The test.** `ListingTest.gapBelowABracketIsCheckedWithoutListingItsSiblings`.

**The cost.** None.
