package tessera.graph.exchange;

import tessera.core.table.primitive.RowMerger;

/**
 * Merges of rows from one array into another, made a batch at a time so that their cache misses
 * overlap.
 */
final class RowBatch {
  private static final int SIZE = 256;

  /** The lines of one longer row miss together anyway, and warming them only adds a pass. */
  private static final int MAX_WARMED_LONGS = 8;

  private final RowMerger merger;
  private final boolean weighted;
  private final int[] targets = new int[SIZE];
  private final int[] sources = new int[SIZE];
  private final double[] weights = new double[SIZE];
  private int count;

  /** Written only so that the loads that warm the cache are not optimised away. */
  long warmed;

  RowBatch(RowMerger merger, boolean weighted) {
    this.merger = merger;
    this.weighted = weighted;
  }

  /** The arrays must be the same until the next {@link #flush}. */
  void add(long[] into, int at, long[] from, int start, double weight) {
    targets[count] = at;
    sources[count] = start;
    weights[count] = weight;
    if (++count == SIZE) {
      flush(into, from);
    }
  }

  void flush(long[] into, long[] from) {
    if (merger.width() <= MAX_WARMED_LONGS) {
      warmed = warm(from, sources) + warm(into, targets);
    }
    for (int i = 0; i < count; i++) {
      if (weighted) {
        merger.mergeWeighted(into, targets[i], from, sources[i], weights[i]);
      } else {
        merger.merge(into, targets[i], from, sources[i]);
      }
    }
    count = 0;
  }

  private long warm(long[] rows, int[] places) {
    long seen = 0;
    for (int i = 0; i < count; i++) {
      seen += merger.warm(rows, places[i]);
    }
    return seen;
  }
}
