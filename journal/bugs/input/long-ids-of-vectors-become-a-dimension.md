# Long ids of vectors became a dimension

Date: 2027-01-10. Status: fixed.

**Found** by an independent check of [one dialect for an input](../../decisions/one-dialect-for-an-input.md), which had brought it in. No release has it. Consecutive ids of 18 digits were clustered.

**Cause.** They were compared as doubles.

**Fix.** They are compared exactly.

**Cost.** None.

**Test.** The row of this name in `jobs/src/test/input/binding.rows`, and the case of this name.
