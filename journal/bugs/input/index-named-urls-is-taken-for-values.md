# An index named `urls` was taken for values

Date: 2027-01-09. Status: fixed.

**Found** by an independent check of [the fix for a column named `page`](column-named-page-swaps-ids-and-values.md). `--start` was refused.

**Cause.** A plural was taken for the name of a count, and pandas saves its index last.

**Fix.** It names the ids if it is text beside numbers, or if the other column is named like a rank or a score.

**Test.** The case of this name, and a row of `AmbiguousTextTest.valuesThatAreNamedLikeIdsDisplaceNoIds`, seen to fail without the fix.

**Cost.** None.
