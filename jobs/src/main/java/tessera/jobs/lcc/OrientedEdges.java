package tessera.jobs.lcc;

import java.util.Arrays;
import java.util.function.BiConsumer;
import java.util.function.LongConsumer;
import tessera.graph.Graph;
import tessera.internal.IdNumbering;

/**
 * One partition's distinct edges, each listed at the end that is lower by degree and then by id.
 */
final class OrientedEdges {
  private final IdNumbering lowerEnds = new IdNumbering();
  private long[][] lists = new long[16][];
  private int[] lengths = new int[16];
  private int edge;

  /** Adds a vertex's edges, given the degrees of their targets in the order of the edges. */
  void add(Graph.Vertex vertex, long degree, long[] targetDegrees) {
    long source = vertex.id();
    long[] higher = new long[(int) vertex.outDegree()];
    long[] lower = new long[higher.length];
    int[] counts = {0, 0};
    edge = 0;
    vertex.forEachEdge(
        (target, _) -> {
          long theirs = targetDegrees[edge++];
          if (theirs > degree || (theirs == degree && target > source)) {
            higher[counts[0]++] = target;
          } else if (target != source) {
            lower[counts[1]++] = target;
          }
        });
    forEachDistinct(higher, counts[0], target -> append(source, target));
    forEachDistinct(lower, counts[1], target -> append(target, source));
  }

  /** Visits each lower end with its sorted list of higher ends. */
  void forEachList(BiConsumer<Long, long[]> visitor) {
    long[] ids = lowerEnds.toArray();
    for (int number = 0; number < ids.length; number++) {
      long[] list = Arrays.copyOf(lists[number], lengths[number]);
      Arrays.sort(list);
      visitor.accept(ids[number], list);
    }
  }

  private static void forEachDistinct(long[] ids, int count, LongConsumer visitor) {
    Arrays.sort(ids, 0, count);
    for (int i = 0; i < count; i++) {
      if (i == 0 || ids[i] != ids[i - 1]) {
        visitor.accept(ids[i]);
      }
    }
  }

  private void append(long lowerEnd, long higherEnd) {
    int number = lowerEnds.add(lowerEnd);
    if (number == lists.length) {
      lists = Arrays.copyOf(lists, 2 * number);
      lengths = Arrays.copyOf(lengths, 2 * number);
    }
    int length = lengths[number]++;
    if (length == 0) {
      lists[number] = new long[2];
    } else if (length == lists[number].length) {
      lists[number] = Arrays.copyOf(lists[number], 2 * length);
    }
    lists[number][length] = higherEnd;
  }
}
