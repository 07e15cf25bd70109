# One broken href refused a shuffled crawl

Date: 2027-01-10. Status: fixed.

**Found** by an independent check of [one dialect for an input](../../decisions/one-dialect-for-an-input.md), which had brought it in. No release has it. It had a second URL after a quote, or after a letter outside ASCII.

**Cause.** Nearly any sign was taken to join two URLs.

**Fix.** Quotes, opening brackets and such letters join nothing.

**Cost.** None.

**Test.** The row of this name in `jobs/src/test/input/binding.rows`, and the case of this name.
