package tessera.graph.links.route;

import java.util.Objects;
import java.util.function.LongBinaryOperator;

/** One lane's pass over a strip, which merges the values of its links into a total for each key. */
public final class Scan {
  /** Merges a value into a total, given the weight of the link that it came along. */
  public interface Weighing {
    long merge(long total, long value, double weight);
  }

  /** The running sums of this many links stay in the fastest cache. */
  private static final int BATCH = 2048;

  private final long[] totals = new long[KeyBlock.MAX_KEYS];
  private final long[] running = new long[BATCH];
  private Strip strip = new Strip(0, 0, new char[1], new int[0], null, 0);
  private long[] values = new long[0];

  public Scan over(Strip next, long[] slots) {
    strip = next;
    values = slots;
    return this;
  }

  public long[] totals() {
    return totals;
  }

  /**
   * Totals wrapping sums. It keeps one running sum over all links and takes differences afterwards,
   * so no branch depends on where a target's links end.
   */
  public void sum() {
    long sum = 0;
    for (int done = 0, key = 0; done < strip.length(); done += BATCH) {
      int count = Math.min(BATCH, strip.length() - done);
      sum = run(strip.links(), strip.from() + done, count, values, running, sum);
      key = noteSums(key, done, count);
    }
    takeDifferences();
  }

  /** As {@link #sum}, of doubles that are multiplied by weight and scale, and then rounded. */
  public void sumWeighted(double scale) {
    long sum = 0;
    for (int done = 0, key = 0; done < strip.length(); done += BATCH) {
      int count = Math.min(BATCH, strip.length() - done);
      sum = runWeighted(strip.from() + done, count, scale, sum);
      key = noteSums(key, done, count);
    }
    takeDifferences();
  }

  /** Totals by any merge. */
  public void merge(long identity, LongBinaryOperator merge) {
    int[] links = strip.links();
    for (int key = 0, link = strip.from(); key < strip.keys(); key++) {
      long total = identity;
      for (int last = strip.from() + strip.lasts()[key]; link <= last; link++) {
        total = merge.applyAsLong(total, values[links[link]]);
      }
      totals[key] = total;
    }
  }

  /** As {@link #merge}, for links with weights. */
  public void mergeWeighted(long identity, Weighing merge) {
    int[] links = strip.links();
    double[] weights = Objects.requireNonNull(strip.weights());
    for (int key = 0, link = strip.from(); key < strip.keys(); key++) {
      long total = identity;
      for (int last = strip.from() + strip.lasts()[key]; link <= last; link++) {
        total = merge.merge(total, values[links[link]], weights[link]);
      }
      totals[key] = total;
    }
  }

  private static long run(int[] links, int from, int count, long[] values, long[] sums, long sum) {
    for (int i = 0; i < count; i++) {
      sum += values[links[from + i]];
      sums[i] = sum;
    }
    return sum;
  }

  private long runWeighted(int from, int count, double scale, long sum) {
    int[] links = strip.links();
    double[] weights = Objects.requireNonNull(strip.weights());
    long[] slots = values;
    for (int i = 0; i < count; i++) {
      double value = Double.longBitsToDouble(slots[links[from + i]]);
      sum += (long) Math.rint(value * weights[from + i] * scale);
      running[i] = sum;
    }
    return sum;
  }

  /** Keeps the running sum of each key that ends in this batch, and returns the next key. */
  private int noteSums(int firstKey, int done, int count) {
    char[] lasts = strip.lasts();
    int key = firstKey;
    for (; key < lasts.length && lasts[key] < done + count; key++) {
      totals[key] = running[lasts[key] - done];
    }
    return key;
  }

  private void takeDifferences() {
    for (int key = strip.keys() - 1; key > 0; key--) {
      totals[key] -= totals[key - 1];
    }
  }
}
