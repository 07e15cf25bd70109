# plan left out memory without saying so

Date: 2027-01-09. Status: open. Fixed for `--changes` and `--vertices`.

**Found by** a review of 0.2.0. For 1,000 pages and changes that add 20,000, `plan` counted 1,000. It ignored `--vertices` too.

**Cause.** It sampled only `--input`. Its list of what it cannot count had only tables with keys of their own, so it was silent on replicas, broadcasts, derived values, mailboxes of vertices, and the tables of a built graph.

**Fix.** It samples the changes and the list of vertices, and names every table or value that it has not counted. Their sizes follow from a job's own code, so no plan could count them.

**Test.** `ForecastTest`. Four of its five tests failed without the fix.

**Cost.** No sample shows which ids of the changes are new, so all are taken to be, and such a plan is somewhat high. A list that holds only the vertices without edges is still undercounted. **Affected:** no result.

## What remains

These are single runs of PageRank on four real workers of one thread, with the heap of 128 MiB that `plan` asked for.

| Input | Result | Known-bug test in `ForecastTest` |
|---|---|---|
| One source with 4.5M targets, and `--distinct` | Out of memory in `RowShaper.hold` | `targetsThatDistinctHoldsAreCounted` |
| The same without `--distinct` | Done, but `plan` counts 36 pages in this file | `targetsOfSortedEdgesAreCounted` |
| 4M or 7M hashed ids, in four partitions or the default number | Done | |
| 4M hashed ids in one or two partitions | Refused by the memory check, which advises more partitions | |

So numbering hashed ids did not exhaust the heap. `plan` takes no `--partitions`, and assumes that every worker gets a share.
