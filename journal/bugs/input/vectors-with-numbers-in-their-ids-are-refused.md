# Vectors with numbers in their ids were refused

Date: 2027-01-10. Status: fixed.

**Found** by an independent check of [one dialect for an input](../../decisions/one-dialect-for-an-input.md), which had brought it in. No release has it. Their ids were like `doc7.pdf:2` or `400 107 707`.

**Cause.** A whole number after a colon passed for a dimension, and a first column of numbers and spaces for a list.

**Fix.** Only a fraction does after a colon, and a list without brackets must follow an id.

**Cost.** None.

**Test.** The row of this name in `jobs/src/test/input/binding.rows`, and the case of this name.
