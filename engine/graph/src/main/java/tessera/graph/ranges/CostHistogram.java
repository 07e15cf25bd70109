package tessera.graph.ranges;

import java.util.Arrays;
import java.util.List;
import tessera.graph.ids.Bits;
import tessera.graph.ids.RadixSort;

/**
 * Some distinct ids in order, with the cost of all that lies before each. A <em>position</em> is an
 * index among them, from 0 to {@link #end}.
 */
final class CostHistogram {
  /** Ids in any order, each of which stands for the same cost. */
  record Points(long[] ids, long cost) {}

  private final long[] ids;
  private final long[] before;
  private int count;

  CostHistogram(List<Points> samples) {
    ids = samples.stream().flatMapToLong(sample -> Arrays.stream(sample.ids)).toArray();
    int[] sampleOf = new int[ids.length];
    for (int sample = 0, at = 0; sample < samples.size(); sample++) {
      Arrays.fill(sampleOf, at, at += samples.get(sample).ids.length, sample);
    }
    new RadixSort().sort(ids, sampleOf, ids.length);
    before = new long[ids.length + 1];
    for (int i = 0; i < ids.length; i++) {
      if (count == 0 || ids[count - 1] != ids[i]) {
        ids[count++] = ids[i];
        before[count] = before[count - 1];
      }
      before[count] += samples.get(sampleOf[i]).cost;
    }
  }

  int end() {
    return count;
  }

  long idAt(int position) {
    return ids[position];
  }

  /** The first position whose id is not below this one. */
  int positionOf(long id) {
    return id == 0 ? 0 : Bits.firstAbove(ids, 0, count, id - 1);
  }

  long total() {
    return before[count];
  }

  long between(int from, int to) {
    return before[to] - before[from];
  }

  /** The position up to {@code to} whose cost from {@code from} is nearest to this one. */
  int advance(int from, int to, double cost) {
    long aim = before[from] + Math.round(cost);
    if (aim >= before[to]) {
      return to;
    }
    int found = Arrays.binarySearch(before, from, to + 1, aim);
    int below = found >= 0 ? found : -found - 2;
    return before[below + 1] - aim < aim - before[below] ? below + 1 : below;
  }

  /**
   * At most so many ids at equal steps of cost. The seed sets where the first step ends, so that
   * workers with like rows do not all choose the same ids.
   */
  Points quantiles(int maxCount, long seed) {
    long step = Math.max(1, Math.ceilDiv(total(), maxCount));
    long offset = Long.remainderUnsigned(Bits.fold(0, seed), step);
    long[] chosen = new long[(int) Math.ceilDiv(total() - offset, step)];
    for (int i = 0, position = 0; i < chosen.length; i++) {
      while (before[position + 1] <= offset + i * step) {
        position++;
      }
      chosen[i] = ids[position];
    }
    return new Points(chosen, step);
  }
}
