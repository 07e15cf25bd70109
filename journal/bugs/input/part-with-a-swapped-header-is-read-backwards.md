# A part with a swapped header was read backwards

Date: 2027-01-10. Status: fixed.

**Found** by an independent check of [one dialect for an input](../../decisions/one-dialect-for-an-input.md), which had brought it in. No release has it. With an allowance for bad records, `link,url` was skipped.

**Cause.** A header at the top of a crawl's later file had become a bad record.

**Fix.** It is refused again, unless it names source and target in order, or has no name of a column and begins a numbered part.

**Cost.** None.

**Test.** The row of this name in `jobs/src/test/input/binding.rows`, and the case of this name.
