# plan left out memory without saying so

Date: 2027-01-09. Status: fixed.

**Found by** a review of 0.2.0. For 1,000 pages and changes that add 20,000, `plan` counted 1,000. It ignored `--vertices` too.

**Cause.** It sampled only `--input`. Its list of what it cannot count had only tables with keys of their own, so it was silent on replicas, broadcasts, derived values, mailboxes of vertices, and the tables of a built graph.

**Fix.** It samples the changes and the list of vertices, and names every table or value that it has not counted. Their sizes follow from a job's own code, so no plan could count them.

**Test.** `ForecastTest`. Four of its five tests failed without the fix.

**Cost.** No sample shows which ids of the changes are new, so all are taken to be, and such a plan is somewhat high. A list that holds only the vertices without edges is still undercounted. **Affected:** no result.
