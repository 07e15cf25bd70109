# A page without links at the top of a part changed the part's separator

Date: 2027-01-10. Status: fixed.

**Found** by an independent check of 20e4c8be. With `--list-separator`, a part that began with a lone URL with a comma was read as CSV. The graph had 301 of 600 links, with exit status 0.

**Cause.** A part whose first line had another shape was bound anew, among the signs that fitted that one line.

**Fix.** Lines decide together, and a part leaves the input's separator only as a whole. See [one dialect for an input](../../decisions/one-dialect-for-an-input.md).

**Cost.** The driver opens up to eight files of an input if they are short. A file of one line cannot have its own comma.

**Test.** The row of this name in `jobs/src/test/input/binding.rows`, `CutCrawlTest`, and the case of this name.
