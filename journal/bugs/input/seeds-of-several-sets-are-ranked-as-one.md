# Seeds under `set=a/` and `set=b/` were ranked as one set

Date: 2027-01-09. Status: fixed.

**Found** by reading the parsers. The job gave one column, with no note.

**Cause.** Directories supply no columns to text.

**Fix.** A list of ids whose files lie under differing `set=` directories is refused. One such directory is read as before.

**Test.** `AmbiguousTextTest.seedsInDirectoriesOfSeveralSetsAreNotRankedAsOne`, seen to fail without the fix.

**Cost.** To rank their union, the files must be moved.
