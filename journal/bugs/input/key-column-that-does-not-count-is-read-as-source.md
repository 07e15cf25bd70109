# A key that did not count the rows was read as the source

Date: 2027-01-10. Status: fixed.

**Found** by an independent check of 8e82dd9b, with exit status 0. A filtered frame of pandas, saved with its index and no header, gave another graph. Hadoop's key before each link made all links loops.

**Cause.** Only a first column that counted up by 1 was doubted.

**Fix.** Three whole numbers need `--columns`, unless the first repeats with another second. See [bound dialects](../../decisions/bound-dialects.md).

**Test.** The row of this name in `jobs/src/test/input/binding.rows`.
