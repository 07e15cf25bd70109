# A test of a null list kept the record

Date: 2027-01-09. Status: fixed.

**Found** by an independent check of the clients. `--where 'outlinks IS NOT NULL'` kept failed fetches, which `--latest-by` then let replace good ones.

**Cause.** The list counted as a field of the links, and a record without links was never tested.

**Fix.** Each reader says whether a row's list is null. `IS NULL` on the list reads that, and is a test of the record.

**Test.** `ColumnBindingTest.nullTestOfTheListItselfIsOneOfTheRecord` and `LinkRulesTest.recordWhoseNullListFailsTheConditionSupersedesNothing`, seen to fail without the fix.

**Cost.** With such a condition, the first pass of `--latest-by` reads the links of Parquet too. A list of structs is still refused there.
