# `graph load` refused Common Crawl's names

Date: 2027-01-09. Status: fixed.

**Found** by reading the code, and confirmed by a test. It could not read what `graph export` wrote.

**Cause.** Such a graph has no index from names to numbers.

**Fix.** The job builds one, if most ids of the file are no numbers.

**Test.** `KeptGraphsTest.verticesThatAListHasNamedAreLoadedByTheirNamesOrNumbers`, seen to fail without the fix.

**Cost.** On such a graph the file is read once more, and a load by name holds all names in memory.
