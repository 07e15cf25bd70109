package tessera.graph.leiden;

import tessera.graph.BuiltGraph;
import tessera.graph.EdgeBatch;

/**
 * Adds the edges between groups to the next level. A small direct-mapped cache sums most repeats
 * before they are sent. The sums are exact, so it makes no difference which.
 */
final class CoarseEdges {
  private static final int CACHE_BITS = 14;

  private final BuiltGraph.Builder builder;

  /** Triples of two groups and twice their weight, which is 0 in a free entry. */
  private final long[] cache = new long[3 << CACHE_BITS];

  CoarseEdges(BuiltGraph.Builder builder) {
    this.builder = builder;
  }

  /** Each edge is seen from both its ends, and the builder adds it both ways. */
  void addRow(Objective objective, EdgeBatch batch, int row, long group, long[] ofTargets) {
    long inside = 0;
    for (int edge = batch.start(row); edge < batch.start(row + 1); edge++) {
      long units = (long) objective.unitsOf(batch.weights()[edge]);
      inside += ofTargets[edge] == group ? units : 0;
      if (ofTargets[edge] > group) {
        add(group, ofTargets[edge], 2 * units);
      }
    }
    add(group, group, inside);
  }

  void flush() {
    for (int at = 0; at < cache.length; at += 3) {
      evict(at);
    }
  }

  private void add(long one, long other, long twice) {
    int at =
        3
            * (int)
                ((one * 0x9e3779b97f4a7c15L + other * 0xbf58476d1ce4e5b9L)
                    >>> (Long.SIZE - CACHE_BITS));
    if (cache[at] != one || cache[at + 1] != other) {
      evict(at);
      cache[at] = one;
      cache[at + 1] = other;
    }
    cache[at + 2] += twice;
  }

  private void evict(int at) {
    if (cache[at + 2] > 0) {
      builder.addEdge(cache[at], cache[at + 1], cache[at + 2] / 2.0);
      cache[at + 2] = 0;
    }
  }
}
