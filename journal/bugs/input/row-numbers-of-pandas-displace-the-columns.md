# Named row numbers of pandas displaced the columns

Date: 2027-01-09. Status: fixed.

**Found** by an independent check of the fixes to input, one of which caused it. A frame whose index was called `row` or `edge_id` was refused. With an index called `id` beside the column `page`, `--vertices` read 0, 1, ... without an error.

**Cause.** Every named range index was a column, and a column named `id` always won.

**Fix.** An index that counts from 0 or 1 and has a name such as `row` is a column only if `--columns` names it. One called `id` may well hold the ids, so `ColumnChoice` looks at the stored columns. If none can hold ids, it takes the index. If one is named like vertices, with at most a weight or value beside it, it takes that. If either may be meant, it refuses.
The test showed a second mistake: two columns of values with other names than `id,value` were read in order, though pandas writes the index last. A second column that is named like ids now holds them.

**Test.** `ParquetInputTest.namedRowNumbersOfPandasAreNoWeights` and the two tests `rowNumbersNamedId...`, seen to fail without the fix.

**Cost.** A condition cannot read an index such as `row`. A list with the index `id` and one integer column of an unknown name is refused.
