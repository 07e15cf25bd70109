# An export lost the names of columns

Date: 2027-01-06. Status: fixed.

**Found** by the independent review of 13fc7636, in `export-loses-column-names`.

**Cause.** A published table kept only the types of its columns.

**Fix.** The declared columns are kept among the table's files, under a name that clients do not see, and an export uses them.

**Test.** `PublishedTablesIT.exportHasTheColumnNamesThatTheJobDeclared`.

**Cost.** A few bytes for each version, in stored format 6.

**Affected.** Parquet exports have the columns `id` and `value`. So do those of tables that an earlier release published, until they are published again.
