# dedup and kmeans refused whole decimals as ids

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of the clients. Keys of type decimal(38, 0) loaded only in graph jobs.

**Cause.** Both jobs wanted an integer type.

**Fix.** Both take whole floats and decimals. For `kmeans` the column must be called `id`, or be named by `--columns`.

**Test.** The case `dedup-refuses-whole-decimal-ids`.

**Cost.** None.

**What failed.** At first `kmeans --columns x,y,z` took a double `x` for the id. Beside a column for each dimension, such an id must now be named `id`. The case checks that too.
