package tessera.graph.leiden;

import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import tessera.graph.Graph;
import tessera.graph.VertexIds;

/** A partition's vertices by their turns in the latest sweep. */
final class Schedule {
  private static final int NAMES_AT_ONCE = 1 << 14;

  private final int[] starts = new int[Turn.PER_SWEEP + 1];
  private final int[] indexes;

  /** By index. Turns follow from these, since a text id's number depends on the graph's history. */
  final long[] hashes;

  /** Whether each vertex is its own hash, as where ids are numbers. */
  final boolean hashesAreIds;

  private long salt;
  private int sweep = -1;

  /** Every vertex of a level is one of the original graph, which has these ids. */
  Schedule(Graph.View graph, VertexIds ids) {
    indexes = new int[graph.size()];
    hashes = new long[indexes.length];
    for (int from = 0; from < hashes.length; from += NAMES_AT_ONCE) {
      long[] some =
          IntStream.range(from, Math.min(hashes.length, from + NAMES_AT_ONCE))
              .mapToLong(graph::idAt)
              .toArray();
      ids.prefetch(some, some.length);
      for (int at = 0; at < some.length; at++) {
        hashes[from + at] = ids.hash(some[at]);
      }
    }
    hashesAreIds =
        IntStream.range(0, hashes.length).allMatch(index -> hashes[index] == graph.idAt(index));
  }

  /** The ids of those whose turn it is, ascending. */
  long[] idsOf(Turn turn, Graph.View graph) {
    if (turn.salt() != salt || turn.sweep() != sweep) {
      salt = turn.salt();
      sweep = turn.sweep();
      deal(turn);
    }
    return Arrays.stream(indexes, starts[turn.number()], starts[turn.number() + 1])
        .mapToLong(graph::idAt)
        .toArray();
  }

  /** The indexes of some of those, chosen by their places in {@link #idsOf}. */
  int[] select(Turn turn, IntPredicate wanted) {
    int first = starts[turn.number()];
    int[] chosen = new int[starts[turn.number() + 1] - first];
    int count = 0;
    for (int place = 0; place < chosen.length; place++) {
      chosen[count] = indexes[first + place];
      count += wanted.test(place) ? 1 : 0;
    }
    return Arrays.copyOf(chosen, count);
  }

  /** The index of the vertex at a place in {@link #idsOf}. */
  int indexAt(Turn turn, int place) {
    return indexes[starts[turn.number()] + place];
  }

  private void deal(Turn turn) {
    Arrays.fill(starts, 0);
    for (long hash : hashes) {
      starts[turn.numberOf(hash)]++;
    }
    for (int number = 0; number < Turn.PER_SWEEP; number++) {
      starts[number + 1] += starts[number];
    }
    for (int index = hashes.length - 1; index >= 0; index--) {
      indexes[--starts[turn.numberOf(hashes[index])]] = index;
    }
  }
}
