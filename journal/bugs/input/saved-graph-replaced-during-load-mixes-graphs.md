# A load gave one saved graph's names another's links

Date: 2027-01-06. Status: fixed.

**Found by** the independent review of 13fc7636, as `saved-graph-replaced-during-load-mixes-graphs`. A link to the latest graph was switched after the names had been read, and the job exited with 0 and the ranks of neither graph.

**Cause.** The load read the manifest once for the names, and again for the rows.

**Fix.** It reads the manifest once. The other graph's files then fail their sizes or checksums, and the job fails.

**Test.** `SavedGraphOnceTest`. **Cost:** none. **Affected:** a job on text ids whose saved graph was replaced while it loaded.
