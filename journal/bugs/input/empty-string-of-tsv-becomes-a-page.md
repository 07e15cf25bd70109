# In TSV, the empty field `""` of DuckDB, polars and Spark became a page

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of the fixes after 83fa6cce. All pages without links linked to one page called `""`, which took their rank.

**Cause.** `FieldRanges.unquote` left a bare `""` as it was.

**Fix.** In text `""` is the empty string, and no null, as in CSV. With `--rows` it holds no target. In edges and `--vertices` it is a bad record, as an empty field is.
To refuse it in CSV too was tried and undone: an empty id is valid there, in every release, and `ColumnsAndCsvTest` demands it.

**Test.** In `ExportedFilesTest`: `emptyStringIsNoPage`, `emptyStringIsARowWithoutLinks` and `emptyStringIsNoNull`, seen to fail without the fix, and the case of this name.

**Cost.** Edges with such a field need `--max-bad-records` or `--where`. An id that really is `""` must be written with six quotes. In Parquet, JSON and CSV, which includes TSV that is named `*.csv`, the empty string is still an id.
