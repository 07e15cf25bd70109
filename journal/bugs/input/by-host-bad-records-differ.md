# `--by host` gave other hosts and counts on a saved graph

Date: 2027-01-06. Status: fixed.

**Found by** the independent review of 13fc7636, as `by-host-bad-records-differ`. A page without a host counted once for each block of its row, so the count depended on memory. And a host whose only link was to `mailto:` was in the saved graph's result, but not in its input's.

**Cause.** `Groups` counted pieces of rows. In a list of edges, a target without a host cost the whole record, but in rows only the link; a saved graph does not know which its input was.

**Fix.** A page counts once. A target without a host costs only its link, in every format.

**Test.** `SavedGraphTest.pagesWithoutAHostCostTheSameHostsInASavedGraphAndCountOnce`. **Cost:** none.

**Affected.** `--by host` on a list of edges now keeps a host all of whose links were skipped so.
