# A directory's name replaced a file's own column

Date: 2027-01-09. Status: fixed.

**Found** by an independent check of the clients. `--removed runs/id=7/gone.parquet` removed page 7.

**Cause.** Where no column was named, one called `id` or `weight` was preferred even if only a directory supplied it.

**Fix.** The file's own columns come first. Directories above the input still supply columns, since `--input crawl/day=1 --where 'day = 1'` relies on that.

**Test.** `ColumnBindingTest.directoryIsNotPreferredToAFilesOwnColumn`, seen to fail without the fix.

**Cost.** A table that is partitioned by `weight`, and has another column that may be the weight, needs `--columns`.
