# Redirects under path,target,user were not applied

Date: 2027-01-10. Status: fixed.

**Found** by an independent check of 8e82dd9b, with exit status 0. They were read as leading from `user` to `target`.

**Cause.** Of any number of columns, one that named an id and no direction was taken for the old id.

**Fix.** That holds only of two columns. Other headers need `--redirects-columns`. See [bound dialects](../../decisions/bound-dialects.md).

**Test.** The row of this name in `jobs/src/test/input/binding.rows`.
