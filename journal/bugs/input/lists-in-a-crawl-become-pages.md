# Lists in a crawl became pages

Date: 2027-01-10. Status: fixed.

**Found** by an independent check of [one dialect for an input](../../decisions/one-dialect-for-an-input.md), which had brought it in. No release has it. So did `[]`, and joined URLs in a log of repeated fetches.

**Cause.** A list needed a URL within its brackets, and a repeated record counted as a second link.

**Fix.** An empty list is a bad record again, and only distinct targets count.

**Cost.** None.

**Test.** The row of this name in `jobs/src/test/input/binding.rows`, and the case of this name.
