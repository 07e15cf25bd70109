# A note after a tab made one page of a link

Date: 2027-01-10. Status: fixed.

**Found** by an independent check of [one dialect for an input](../../decisions/one-dialect-for-an-input.md), which had brought it in. No release has it. `a b<TAB>nofollow` among links between spaces gave the page `a b`.

**Cause.** A line with too many fields was split anew at its tabs.

**Fix.** Such a link is a bad record, and a few tabs below the first line bind nothing.

**Cost.** None.

**Test.** The row of this name in `jobs/src/test/input/binding.rows`, and the case of this name.
