package tessera.graph.links.bundle;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import tessera.engine.step.Lane;
import tessera.graph.links.ids.IdCounts;
import tessera.graph.links.packed.Run;

/**
 * The pages that one partition's own input names, each with a <em>slot</em> for the value that it
 * sends. Slots go to the busiest pages first, so that most links read a part of the values that
 * stays in the cache; pages of similar degree keep the order of their ids, and so their locality.
 *
 * @param ids ascending
 * @param slots from 0, each used once
 */
record Sources(long[] ids, int[] degrees, double @Nullable [] outWeights, int[] slots) {
  /** Numbers the inbox's sources, and leaves each one's slot in its cell of the counts. */
  static Sources number(Inbox inbox, IdCounts counts, boolean weighted, Lane lane) {
    long[] batch = new long[Run.MAX_LINKS];
    inbox
        .links()
        .read(
            lane,
            run -> {
              run.unpack(Run.SOURCE, batch);
              counts.count(batch, run.count());
            });
    inbox
        .lonePages()
        .drain(
            lane,
            run -> {
              run.unpack(Run.SOURCE, batch);
              counts.mention(batch, run.count());
            });
    long[] ids = counts.ascending();
    int[] cells = new int[ids.length];
    counts.cellsOf(ids, ids.length, cells);
    int[] degrees = new int[ids.length];
    Arrays.setAll(degrees, source -> counts.countIn(cells[source]));
    int[] slots = busiestFirst(degrees);
    for (int source = 0; source < ids.length; source++) {
      counts.cells()[cells[source]] = slots[source];
    }
    double[] outWeights = weighted ? OutWeights.of(inbox.links(), counts, slots, lane) : null;
    return new Sources(ids, degrees, outWeights, slots);
  }

  /** A stable counting sort by the number of bits in the degree. */
  private static int[] busiestFirst(int[] degrees) {
    int[] next = new int[Integer.SIZE + 2];
    for (int degree : degrees) {
      next[Integer.numberOfLeadingZeros(degree) + 1]++;
    }
    for (int size = 1; size < next.length; size++) {
      next[size] += next[size - 1];
    }
    int[] slots = new int[degrees.length];
    for (int source = 0; source < degrees.length; source++) {
      slots[source] = next[Integer.numberOfLeadingZeros(degrees[source])]++;
    }
    return slots;
  }

  int count() {
    return ids.length;
  }

  /** How many sources have at least this degree, a power of two. They have the first slots. */
  int countFrom(int degree) {
    int count = 0;
    for (int each : degrees) {
      count += each >= degree ? 1 : 0;
    }
    return count;
  }
}
