# Escapes beyond ASCII stayed in the value of a directory

Date: 2027-01-09. Status: fixed.

**Found** by an independent check of the connectors. `site=m%C3%B6bel.example`, as pyarrow and DuckDB write it, was another site than `möbel.example`.

**Cause.** Only `%00` to `%7F` were decoded.

**Fix.** `URLDecoder` decodes each escaped character of UTF-8. Escapes that are none stay as they are.

**Test.** `ColumnBindingTest.escapesInADirectoryAreUtf8`, seen to fail without the fix.

**Cost.** None.
