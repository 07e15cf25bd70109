package tessera.graph.rows;

/**
 * Takes the rows of a graph in any order; those of one source add up. Input that is sorted by
 * source costs least. One thread uses an instance, which neither changes nor keeps the arrays. A
 * failure of the local disk is thrown as an {@link java.io.UncheckedIOException}.
 */
public interface RowSink {
  /** The weights are read only if the graph is weighted. */
  void addEdges(long[] sources, long[] targets, double[] weights, int count);

  /** Rows without edges: vertices that exist even if no edge mentions them. */
  void addVertices(long[] ids, int count);

  /** Rows in any order, of any size. */
  void addRows(RowBatch rows);
}
