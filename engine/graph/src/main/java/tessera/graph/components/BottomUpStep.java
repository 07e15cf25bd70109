package tessera.graph.components;

import java.util.Arrays;
import java.util.BitSet;
import java.util.function.ObjIntConsumer;
import tessera.api.LongTable;
import tessera.api.Partition;
import tessera.api.Partitioner;
import tessera.graph.Graph;

/**
 * One partition's share of a round in which unlabelled vertices look for the pivot's label at their
 * neighbours (Beamer, Asanovic and Patterson, SC 2012). When many vertices have it, that takes far
 * fewer edges than offering it does. Afterwards each local component is labelled wholly or not at
 * all.
 */
final class BottomUpStep {
  private static final int KEYS_PER_FETCH = 1 << 15;

  private final Partition partition;
  private final Graph.View graph;
  private final LocalComponents local;
  private final LongTable labels;
  private final long pivot;

  /** The roots of the local components that have the pivot's label, or have found it. */
  private final BitSet reached = new BitSet();

  // The neighbours to be fetched next, and the root that asks for each.
  private final long[] neighbours = new long[KEYS_PER_FETCH];
  private final int[] askers = new int[KEYS_PER_FETCH];
  private int asked;

  BottomUpStep(
      Partition partition, Graph.View graph, LocalComponents local, LongTable labels, long pivot) {
    this.partition = partition;
    this.graph = graph;
    this.local = local;
    this.labels = labels;
    this.pivot = pivot;
  }

  /** Asks one neighbour of each vertex, or all of them. Returns how many vertices it labelled. */
  long run(boolean allNeighbours) {
    BitSet labelled = new BitSet(graph.size());
    forEachVertex(
        (vertex, index) -> {
          if (vertex.get(labels) == pivot) {
            labelled.set(index);
            reached.set(local.rootOf(index));
          }
        });
    forEachVertex(
        (vertex, index) -> {
          int root = local.rootOf(index);
          if (reached.get(root) || !local.isOnBoundary(index)) {
            return;
          }
          if (allNeighbours) {
            vertex.forEachEdge((neighbour, _) -> ask(neighbour, root));
          } else {
            ask(sampleNeighbour(vertex), root);
          }
        });
    fetch();
    long[] count = {0};
    forEachVertex(
        (vertex, index) -> {
          if (!labelled.get(index) && reached.get(local.rootOf(index))) {
            vertex.update(labels, pivot);
            count[0]++;
          }
        });
    return count[0];
  }

  private void forEachVertex(ObjIntConsumer<Graph.Vertex> visitor) {
    int[] next = {0};
    graph.forEachVertex(vertex -> visitor.accept(vertex, next[0]++));
  }

  /** A neighbour in another partition. It varies by round, but not with the order of the edges. */
  private long sampleNeighbour(Graph.Vertex vertex) {
    long salt = Partitioner.mix(vertex.id() + partition.round());
    long[] least = {Long.MAX_VALUE};
    vertex.forEachEdge(
        (neighbour, _) -> {
          if (!local.isInside(neighbour)) {
            least[0] = Math.min(least[0], neighbour ^ salt);
          }
        });
    return least[0] ^ salt;
  }

  private void ask(long neighbour, int root) {
    neighbours[asked] = neighbour;
    askers[asked++] = root;
    if (asked == KEYS_PER_FETCH) {
      fetch();
    }
  }

  private void fetch() {
    long[] found = partition.of(labels).fetch(Arrays.copyOf(neighbours, asked)).await();
    for (int i = 0; i < asked; i++) {
      if (found[i] == pivot) {
        reached.set(askers[i]);
      }
    }
    asked = 0;
  }
}
