# A `--start` file with spaces beside its tabs was ignored

Date: 2027-01-06. Status: fixed.

**Found** by a tester of the fixes to input, in `padded-start-file-is-ignored`. One of those fixes brought it; no release had it.

**Cause.** Spaces beside a tab had become part of an id in earlier results, so that a job's own output reads back, but they are no part of an id among the edges.

**Fix.** Such an id is looked up as it is, and without those spaces if the graph lacks it.

**Test.** `ListsOfIdsTest.earlierRanksMayBePaddedAsTheEdgesAre`.

**Cost.** A second look-up for those ids; not measured.

**Affected.** None.
