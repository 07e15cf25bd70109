# The first dimension became part of the id

Date: 2027-01-10. Status: fixed.

**Found** by an independent check of 20e4c8be. `id<TAB>0.1,0.2,0.3` was split at commas alone. K-means gave other ids and clusters, with exit status 0.

**Cause.** The choice of the separator did not look at the first field.

**Fix.** After a tab, the numbers are read as one list. After another sign, ids that end in a number are refused until `--separator` says where they end.

**Cost.** Distinct ids that nearly all end in a space and a number need `--separator`.

**Test.** The row of this name in `jobs/src/test/input/binding.rows`, and the case of this name.
