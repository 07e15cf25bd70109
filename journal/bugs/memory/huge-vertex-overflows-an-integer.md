# A huge vertex failed `cdlp` and `lcc` with "integer overflow"

Date: 2027-01-06. Status: fixed.

**Found by** a developer, by reading the code. It takes a heap of over 30 GiB, since a smaller one is refused first, so it was never seen in a run.

**Cause.** `cdlp`'s hash table for 2^29 labels would not fit in an array. Nor would the values that `Neighbours` gathers for a vertex with 2^31 edges.

**Fix.** `cdlp` sorts so many labels in place. A vertex beyond the longest array is refused as bad input, by its name; to serve it, `Neighbours` would need another interface.

**Tests.** `LabelCounterTest`, with a lower threshold, and `HugeVertexTest`.

**Cost.** None. **Affected:** no results: such a job failed, and wrote nothing.
