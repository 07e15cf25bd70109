# `--attach` dropped `--store`

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of the operator's tools. `run --attach --store S` resumed a failed job that had no store, and exited with 0. Its table was then lost with the workers.

**Cause.** `Attach` compared every setting but the store.

**Fix.** A failed batch job starts afresh if the store that is named differs, or if it has none and the cluster now has one. A serving job with another store is refused, as for any other setting, and so is a running or finished job, unless `--rerun` is given. The first fix let a job with an output, or with another store, pass; a tester of it found that.

**Test.** `DefaultStoreIT`, which failed without the fix, and the case of this name. **Cost:** such a job does not resume from its checkpoint.
