package tessera.graph.components;

import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;
import tessera.graph.Graph;

/**
 * The connected components of the edges that stay inside one partition. Each is known by its
 * <em>root</em>, the index of its first vertex. Its <em>boundary</em> is the vertices that have
 * edges to other partitions.
 */
final class LocalComponents {
  /** Two ints and a few bits for each vertex. */
  static final Graph.Reservation MEMORY = new Graph.Reservation(9, 0, 0);

  private static final int NONE = -1;

  /** A forest while it is built, and then each vertex's root. A parent is never after its child. */
  private final int[] roots;

  /** Leads from each root through the rest of its local component's boundary. */
  private final int[] nextOnBoundary;

  private final BitSet boundary = new BitSet();
  private final BitSet nextToSmaller = new BitSet();
  private final long firstId;
  private final long idSpan;

  /** See {@link #keyOf}. */
  private final long signFlip;

  private final long smallestKey;

  /** A vertex of the greatest degree. Without vertices, one that loses to any other. */
  Multistep.Pivot pivot = new Multistep.Pivot(Multistep.NO_LABEL, -1);

  LocalComponents(Graph.View graph) {
    int size = graph.size();
    firstId = size == 0 ? 0 : graph.idAt(0);
    idSpan = size == 0 ? 0 : graph.idAt(size - 1) - firstId;
    signFlip = graph.ids().areSigned() ? 0 : Long.MIN_VALUE;
    smallestKey = IntStream.range(0, size).mapToLong(i -> keyOf(graph.idAt(i))).min().orElse(0);
    roots = new int[size];
    Arrays.setAll(roots, index -> index);
    graph.forEachVertex(vertex -> survey(graph, vertex));
    nextOnBoundary = new int[size];
    Arrays.fill(nextOnBoundary, NONE);
    for (int index = 0; index < size; index++) {
      int root = roots[roots[index]];
      roots[index] = root;
      if (root != index && boundary.get(index)) {
        nextOnBoundary[index] = nextOnBoundary[root];
        nextOnBoundary[root] = index;
        if (nextToSmaller.get(index)) {
          nextToSmaller.set(root);
        }
      }
    }
  }

  private void survey(Graph.View graph, Graph.Vertex vertex) {
    int index = graph.indexOf(vertex.id());
    if (vertex.outDegree() > pivot.degree()) {
      pivot = new Multistep.Pivot(keyOf(vertex.id()), vertex.outDegree());
    }
    vertex.forEachEdge(
        (neighbour, _) -> {
          if (!isInside(neighbour)) {
            boundary.set(index);
            if (keyOf(neighbour) < smallestKey) {
              nextToSmaller.set(index);
            }
          } else if (Long.compareUnsigned(neighbour, vertex.id()) < 0) {
            // Edges go both ways, so joining at the larger end is enough.
            int one = find(index);
            int other = find(graph.indexOf(neighbour));
            roots[Math.max(one, other)] = Math.min(one, other);
          }
        });
  }

  private int find(int index) {
    int at = index;
    while (roots[at] != at) {
      roots[at] = roots[roots[at]];
      at = roots[at];
    }
    return at;
  }

  /** A partition is one range of ids. */
  boolean isInside(long vertex) {
    return Long.compareUnsigned(vertex - firstId, idSpan) <= 0;
  }

  boolean isOnBoundary(int index) {
    return boundary.get(index);
  }

  int rootOf(int index) {
    return roots[index];
  }

  /** Whether the local component with this root may hold the smallest id of its component. */
  boolean mayHoldMinimum(int root) {
    return !nextToSmaller.get(root);
  }

  /** A number whose signed order is the order of the ids, whether they are signed or not. */
  long keyOf(long id) {
    return id ^ signFlip;
  }

  long idOf(long key) {
    return key ^ signFlip;
  }

  /** Visits the edges of a local component's boundary, some of which stay inside. */
  void forEachBoundaryEdge(Graph.View graph, int root, Graph.EdgeVisitor visitor) {
    for (int index = root; index != NONE; index = nextOnBoundary[index]) {
      if (boundary.get(index)) {
        graph.forEachEdge(graph.idAt(index), visitor);
      }
    }
  }
}
