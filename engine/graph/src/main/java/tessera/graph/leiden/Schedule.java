package tessera.graph.leiden;

import java.util.Arrays;
import java.util.function.IntPredicate;
import tessera.graph.Graph;

/** A partition's vertices by their turns in the latest sweep. */
final class Schedule {
  private final int[] starts = new int[Turn.PER_SWEEP + 1];
  private final int[] indexes;
  private final long[] ids;
  private long salt;
  private int sweep = -1;

  Schedule(int vertices) {
    indexes = new int[vertices];
    ids = new long[vertices];
  }

  /** The ids of those whose turn it is, ascending. */
  long[] idsOf(Turn turn, Graph.View graph) {
    if (turn.salt() != salt || turn.sweep() != sweep) {
      salt = turn.salt();
      sweep = turn.sweep();
      deal(turn, graph);
    }
    return Arrays.copyOfRange(ids, starts[turn.number()], starts[turn.number() + 1]);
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

  private void deal(Turn turn, Graph.View graph) {
    Arrays.fill(starts, 0);
    for (int index = 0; index < ids.length; index++) {
      starts[turn.numberOf(graph.idAt(index))]++;
    }
    for (int number = 0; number < Turn.PER_SWEEP; number++) {
      starts[number + 1] += starts[number];
    }
    for (int index = ids.length - 1; index >= 0; index--) {
      long id = graph.idAt(index);
      int place = --starts[turn.numberOf(id)];
      indexes[place] = index;
      ids[place] = id;
    }
  }
}
