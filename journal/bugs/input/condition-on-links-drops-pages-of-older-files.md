# A condition on a new field of the links dropped the pages of older files

Date: 2027-01-09. Status: fixed.

**Found** by an independent check of the connectors. The pages of Parquet files from before `outlinks.rel` vanished. ORC did the same.

**Cause.** That of [the first link](where-tests-only-first-json-link.md).

**Fix.** The same. A Parquet file whose lists are all empty, and so have no type, is now read too.

**Test.** `ColumnBindingTest.conditionOnLinksKeepsThePagesOfAFileThatLacksTheField`, seen to fail without the fix.

**Cost.** None.
