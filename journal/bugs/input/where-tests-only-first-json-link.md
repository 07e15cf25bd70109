# A condition on links was tried on each page's first link alone

Date: 2027-01-09. Status: fixed.

**Found** by an independent check of the graph jobs. In a file of JSON whose first 100 lines had no `rel`, `outlinks.rel IS NULL` kept or dropped whole pages by their first link.

**Cause.** `TableColumns` gave a column that a file lacks no list, so `RecordRules` took the condition for one on records.

**Fix.** A missing column lies in the list that its name is within. If the file does not show that list, the driver has found it in the input as a whole, and each split carries it. See [the decision](../../decisions/one-meaning-for-a-column.md).

**Test.** `ColumnBindingTest.conditionOnALateFieldIsTriedOnEveryLink` and `SameAnswerAsSqlTest`, seen to fail without the fix.

**Cost.** With a rule on a field of the links, each listing reads the input up to its first list of links, unless all files are named `*.parquet`.
