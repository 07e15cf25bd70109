# More than 2^31 edges of one vertex or partition overflowed

Date: 2027-01-06. Status: fixed.

Found by the independent review of 13fc7636, in the case `over-two-billion-edges-overflow`: the load ended with a bare "integer overflow".

**Cause.** Degrees, and the positions of a partition's edges, were `int`s.

**Fix.** Both are `long`s, and the upper bits are stored only where they are needed. The fixed-point sum of a source's weights, which would
have overflowed next, now carries. `Neighbours` hands a kernel one array for a vertex, so it still cannot serve a vertex with that many
edges.

**Test.** `SourcesTest.aSourceMayHaveMoreEdgesThanAnIntCounts` and `CsrEdgesTest`.

**Cost.** A little more arithmetic for each vertex that is visited. Not measured.

**Earlier results affected.** None: the job failed, and wrote nothing.
