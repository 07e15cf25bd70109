package tessera.jobs.components;

import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;
import tessera.graph.Graph;

/**
 * One partition's pages, grouped by the links that stay inside it. An island is known by its
 * <em>root</em>, the place of its first page, and its <em>shore</em> is the pages that have links
 * to other partitions.
 */
final class LocalComponents {
  private static final int NONE = -1;

  /** A forest while it is built, and then each page's root. A parent is never after its child. */
  private final int[] roots;

  /** Leads from each root through the rest of its island's shore. */
  private final int[] nextOnShore;

  private final BitSet shore = new BitSet();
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
    nextOnShore = new int[size];
    Arrays.fill(nextOnShore, NONE);
    for (int place = 0; place < size; place++) {
      int root = roots[roots[place]];
      roots[place] = root;
      if (root != place && shore.get(place)) {
        nextOnShore[place] = nextOnShore[root];
        nextOnShore[root] = place;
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
            shore.set(place);
            if (keyOf(neighbour) < smallestKey) {
              nextToSmaller.set(place);
            }
          } else if (Long.compareUnsigned(neighbour, page.id()) < 0) {
            // Links go both ways, so joining at the larger end is enough.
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

  /** Whether the island with this root may hold the smallest id of its component. */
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

  /** Visits the links of an island's shore, some of which stay inside. */
  void forEachShoreLink(Graph.View links, int root, Graph.EdgeVisitor visitor) {
    for (int place = root; place != NONE; place = nextOnShore[place]) {
      if (shore.get(place)) {
        links.forEachEdge(links.idAt(place), visitor);
      }
    }
  }
}
