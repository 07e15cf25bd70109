# Named row numbers of pandas displaced the columns

Date: 2027-01-09. Status: fixed.

**Found** by an independent check of the fixes to input, one of which caused it. A frame whose index was called `row` or `edge_id` was refused.

**Cause.** Every named range index was a column.

**Fix.** One that counts from 0 or 1 and has such a name is a column only if `--columns` names it. An index called `id` stays the ids, as it is when pandas stores it as a column.

**Test.** `ParquetInputTest.namedRowNumbersOfPandasAreNoWeights`, seen to fail without the fix.

**Cost.** A condition cannot read such an index.
