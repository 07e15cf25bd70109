package tessera.graph.leiden;

import java.util.Arrays;
import java.util.function.UnaryOperator;
import tessera.graph.BuiltGraph;
import tessera.graph.EdgeBatch;
import tessera.graph.Graph;

/**
 * Adds the edges between groups to the next level. A small direct-mapped cache sums most repeats
 * before they are sent. The sums are exact, so it makes no difference which.
 */
final class CoarseEdges {
  private static final int CACHE_BITS = 14;
  private static final int HUB_EDGES_AT_ONCE = 1 << 16;

  private final BuiltGraph.Builder builder;

  /** Triples of two groups and twice their weight, which is 0 in a free entry. */
  private final long[] cache = new long[3 << CACHE_BITS];

  CoarseEdges(BuiltGraph.Builder builder) {
    this.builder = builder;
  }

  void addRow(Objective objective, EdgeBatch batch, int row, long group, long[] ofTargets) {
    addEdges(objective, group, batch.weights(), ofTargets, batch.start(row), batch.start(row + 1));
  }

  /** Adds the edges of the vertex at an index, a bounded number at a time. */
  void addHub(
      Objective objective,
      Graph.View graph,
      int index,
      long group,
      UnaryOperator<long[]> groupsOf) {
    long[] targets = new long[HUB_EDGES_AT_ONCE];
    double[] weights = new double[targets.length];
    int[] held = {0};
    Runnable addHeld =
        () -> {
          addEdges(
              objective,
              group,
              weights,
              groupsOf.apply(Arrays.copyOf(targets, held[0])),
              0,
              held[0]);
          held[0] = 0;
        };
    graph.forEachEdge(
        graph.idAt(index),
        (target, weight) -> {
          targets[held[0]] = target;
          weights[held[0]++] = weight;
          if (held[0] == targets.length) {
            addHeld.run();
          }
        });
    addHeld.run();
  }

  /** Each edge is seen from both its ends, and the builder adds it both ways. */
  private void addEdges(
      Objective objective, long group, double[] weights, long[] ofTargets, int from, int to) {
    long inside = 0;
    for (int edge = from; edge < to; edge++) {
      long units = (long) objective.unitsOf(weights[edge]);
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
