package tessera.jobs.components;

import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;
import tessera.graph.Graph;

/**
 * One partition's vertices, grouped by the edges that stay inside it. Such a local component is
 * known by its <em>root</em>, the index of its first vertex. Its <em>boundary</em> is the vertices
 * that have edges to other partitions.
 */
final class LocalComponents {
  private static final int NONE = -1;

  /** A forest while it is built, and then each vertex's root. A parent is never after its child. */
  private final int[] roots;

  /** Leads from each root through the rest of its boundary. */
  private final int[] nextOnBoundary;

  private final BitSet boundary = new BitSet();
  private final BitSet nextToSmaller = new BitSet();
  private final long firstId;
  private final long idSpan;

  /** See {@link #keyOf}. */
  private final long signFlip;

  private final long smallestKey;

  LocalComponents(Graph.View links) {
    int size = links.size();
    firstId = size == 0 ? 0 : links.idAt(0);
    idSpan = size == 0 ? 0 : links.idAt(size - 1) - firstId;
    signFlip = links.ids().areSigned() ? 0 : Long.MIN_VALUE;
    smallestKey = IntStream.range(0, size).mapToLong(i -> keyOf(links.idAt(i))).min().orElse(0);
    roots = new int[size];
    Arrays.setAll(roots, place -> place);
    links.forEachVertex(page -> survey(links, page));
    nextOnBoundary = new int[size];
    Arrays.fill(nextOnBoundary, NONE);
    for (int place = 0; place < size; place++) {
      int root = roots[roots[place]];
      roots[place] = root;
      if (root != place && boundary.get(place)) {
        nextOnBoundary[place] = nextOnBoundary[root];
        nextOnBoundary[root] = place;
        if (nextToSmaller.get(place)) {
          nextToSmaller.set(root);
        }
      }
    }
  }

  private void survey(Graph.View links, Graph.Vertex page) {
    int place = links.indexOf(page.id());
    page.forEachEdge(
        (neighbour, _) -> {
          if (!isInside(neighbour)) {
            boundary.set(place);
            if (keyOf(neighbour) < smallestKey) {
              nextToSmaller.set(place);
            }
          } else if (Long.compareUnsigned(neighbour, page.id()) < 0) {
            // Edges go both ways, so joining at the larger end is enough.
            int one = find(place);
            int other = find(links.indexOf(neighbour));
            roots[Math.max(one, other)] = Math.min(one, other);
          }
        });
  }

  private int find(int place) {
    int at = place;
    while (roots[at] != at) {
      roots[at] = roots[roots[at]];
      at = roots[at];
    }
    return at;
  }

  /** A partition is one range of ids. */
  boolean isInside(long page) {
    return Long.compareUnsigned(page - firstId, idSpan) <= 0;
  }

  int rootOf(int place) {
    return roots[place];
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
  void forEachBoundaryEdge(Graph.View links, int root, Graph.EdgeVisitor visitor) {
    for (int place = root; place != NONE; place = nextOnBoundary[place]) {
      if (boundary.get(place)) {
        links.forEachEdge(links.idAt(place), visitor);
      }
    }
  }
}
