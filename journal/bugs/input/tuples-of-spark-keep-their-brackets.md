# Spark's tuples kept their brackets

Date: 2027-01-10. Status: fixed.

**Found** by an independent check of 8e82dd9b, with exit status 0. `(a,b)` gave the pages `(a` and `b)`.

**Cause.** The comma was guessed, and nothing looked at the fields.

**Fix.** Lines that open a bracket in their first field and close it in their last are refused. See [bound dialects](../../decisions/bound-dialects.md).

**Test.** The row of this name in `jobs/src/test/input/binding.rows`.
