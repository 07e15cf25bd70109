# A header with years became a link

Date: 2027-01-10. Status: fixed.

**Found** by an independent check of [one dialect for an input](../../decisions/one-dialect-for-an-input.md), which had brought it in. No release has it. `lsoa_2011,lsoa_2021` was a link.

**Cause.** One id of the same length made a name pass for an id.

**Fix.** Length counts only for digits within a word, and most ids must have it.

**Cost.** None.

**Test.** The row of this name in `jobs/src/test/input/binding.rows`, and the case of this name.
