# In TSV, the empty field `""` of DuckDB, polars and Spark becomes a page

Date: 2027-01-09. Status: open.

**Found by** an independent check of the fixes after 83fa6cce.

**Cause,** by reading. `FieldRanges.unquote` leaves a bare `""` as it is.

**No fix was tried,** for lack of time.

**Test.** The case of this name is expected to fail.
