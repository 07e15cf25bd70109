# --where on a Delta or Iceberg table dropped pages that should stay

Date: 2027-01-10. Status: fixed.

**Found by** an independent check of the connectors, on 0.4.0. With `kind = 'sitemap' OR (kind = 'html' AND outlinks.rel <> 'nofollow')`, pages of other kinds vanished, and an older fetch won `--latest-by`. Plain Parquet gave the right graph.

**Cause.** A part of the condition that names a list drops only links. The table's log was given a weaker form of that part, and skipped whole files by it.

**Fix.** Only the parts between `AND`s that name nothing but plain columns skip files.

**Test.** The case of this name.

**Cost.** A part that also names a field of a struct skips no files now. **Affected:** graphs from such tables, if a part of `--where` had both a field of the links and, on each side of an `OR`, a plain column.
