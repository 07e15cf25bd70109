package tessera.graph.assign;

import java.util.Arrays;
import tessera.graph.ids.Bits;

/**
 * The distinct ids of a sample in order, with the cost of all that lies before each. A
 * <em>place</em> is an index among them, from 0 to {@link #places}.
 */
public final class CostHistogram {
  private final long[] ids;
  private final long[] before;
  private int count;

  public CostHistogram(Sample sample) {
    long[] sources = Bits.sortUnsigned(sample.sources().clone());
    long[] vertices = Bits.sortUnsigned(sample.vertices().clone());
    ids = new long[sources.length + vertices.length];
    before = new long[ids.length + 1];
    int source = 0;
    int vertex = 0;
    while (source < sources.length || vertex < vertices.length) {
      if (vertex == vertices.length
          || (source < sources.length
              && Long.compareUnsigned(sources[source], vertices[vertex]) < 0)) {
        add(sources[source++], sample.edgesPerSample());
      } else {
        add(vertices[vertex++], sample.verticesPerSample() * Sample.VERTEX_COST);
      }
    }
  }

  int places() {
    return count;
  }

  long idAt(int place) {
    return ids[place];
  }

  /** The first place whose id is not below this one. */
  int placeOf(long id) {
    int low = 0;
    int high = count;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (Long.compareUnsigned(ids[middle], id) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  long total() {
    return before[count];
  }

  long between(int from, int to) {
    return before[to] - before[from];
  }

  /** Where the first part of what lies between two places ends, as nearly as whole ids allow. */
  int endOfPart(int from, int to, double part) {
    long aim = before[from] + Math.round(between(from, to) * Math.min(1, part));
    int end = endWithin(from, to, aim - before[from]);
    return end < to && before[end + 1] - aim <= aim - before[end] ? end + 1 : end;
  }

  /** How far one gets from one place towards another for at most this cost. */
  int endWithin(int from, int to, long cost) {
    int found = Arrays.binarySearch(before, from, to + 1, before[from] + Math.max(0, cost));
    return found >= 0 ? found : -found - 2;
  }

  private void add(long id, long cost) {
    if (count == 0 || ids[count - 1] != id) {
      ids[count++] = id;
      before[count] = before[count - 1];
    }
    before[count] += cost;
  }
}
