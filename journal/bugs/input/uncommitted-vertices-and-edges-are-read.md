# An unfinished directory of vertices and edges was read

Date: 2027-01-06. Status: fixed.

**Found** by a tester of the connectors, by reading the code. A directory in Common Crawl's layout was accepted with `_temporary` and no `_SUCCESS`.

**Cause.** Only its parts `vertices` and `edges` were checked for uncommitted output, and not the directory that holds them.

**Fix.** That is checked too, in the first load.

**Test.** `ListingTest.directoryOfVerticesAndEdgesIsRefusedUntilItIsCommitted`. **Cost:** none.

**Affected.** A job that read such a directory while it was being written may have missed files.
