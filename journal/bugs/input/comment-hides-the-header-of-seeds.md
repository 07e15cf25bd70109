# A comment above the header stopped sets of seeds and redirects

Date: 2027-01-09. Status: fixed.

**Found** as a lead of a check of the fixes for comments, and reproduced on real processes. Sets of seeds under `# made 2027-01-09` and `set id weight` failed the job, as did redirects under a comment and `from to`. Some errors advised `--header-line`, which reaches neither. With text ids, `#made 2027-01-09` also stopped single seeds.

**Cause.** Any comment put the header in doubt, and one that ended in a digit was taken for the first record. A date passed for a weight.

**Fix.** Where a header is detected, a line with the names that the job looks for is the header, whatever comments precede it. A commented seed counts only if its weight is a number.

**Test.** `ExportedFilesTest.commentMayStandAboveAKnownHeader` and `dateInACommentIsNoWeightOfASeed`, seen to fail without the fix.

**Cost.** None.
