package tessera.graph.ids;

import java.util.Arrays;

/**
 * Sorts unsigned ids with a value each, by their most significant digit first. An array that
 * exceeds the processor's cache is cut into a few hundred parts that do not. A smaller one is
 * ordered by one digit with about as many values as there are ids, which settles dense ids and
 * nearly all random ones. Ids that share a digit and are still out of order are then sorted in the
 * same way. One thread uses an instance many times.
 */
public final class RadixSort {
  private static final int MAX_INSERTION_SORTED = 24;
  private static final int MAX_CACHED = 1 << 16;
  private static final int UNCACHED_DIGIT_BITS = 8;

  private int[] starts = new int[0];

  /** Each id beside its value, so that a digit's are written to one place. */
  private long[] pairs = new long[0];

  private long[] widened = new long[0];

  /** Sorts the first ids in place, and moves their values with them. */
  public void sort(long[] ids, int[] values, int count) {
    widened = widened.length < count ? new long[count + count / 8] : widened;
    for (int i = 0; i < count; i++) {
      widened[i] = values[i];
    }
    sort(ids, widened, 0, count);
    for (int i = 0; i < count; i++) {
      values[i] = (int) widened[i];
    }
  }

  /** The same for a range. */
  public void sort(long[] ids, long[] values, int from, int to) {
    int count = to - from;
    if (count <= MAX_INSERTION_SORTED) {
      insertionSort(ids, values, from, to);
      return;
    }
    long least = Bits.minUnsigned(ids, from, to);
    int bits = Bits.toHold(Bits.maxUnsigned(ids, from, to) - least);
    int digitBits =
        Math.min(bits, count > MAX_CACHED ? UNCACHED_DIGIT_BITS : Bits.toHold(count) + 1);
    int shift = bits - digitBits;
    findStarts(ids, from, to, least, shift, 1 << digitBits);
    scatter(ids, values, from, to, least, shift);
    for (int next = from; shift > 0 && (next = firstDescent(ids, next, to)) < to; ) {
      long digit = (ids[next] - least) >>> shift;
      int first = next;
      while (first > from && (ids[first - 1] - least) >>> shift == digit) {
        first--;
      }
      while (next < to && (ids[next] - least) >>> shift == digit) {
        next++;
      }
      sort(ids, values, first, next);
    }
  }

  private void findStarts(long[] ids, int from, int to, long least, int shift, int digits) {
    starts = starts.length < digits ? new int[digits] : starts;
    int[] counts = starts;
    Arrays.fill(counts, 0, digits, 0);
    for (int i = from; i < to; i++) {
      counts[(int) ((ids[i] - least) >>> shift)]++;
    }
    for (int digit = 0, next = 0; digit < digits; digit++) {
      int count = counts[digit];
      counts[digit] = next;
      next += count;
    }
  }

  private void scatter(long[] ids, long[] values, int from, int to, long least, int shift) {
    int count = to - from;
    pairs = pairs.length < 2 * count ? new long[2 * count + count / 4] : pairs;
    long[] out = pairs;
    int[] next = starts;
    for (int i = from; i < to; i++) {
      int at = 2 * next[(int) ((ids[i] - least) >>> shift)]++;
      out[at] = ids[i];
      out[at + 1] = values[i];
    }
    for (int i = 0; i < count; i++) {
      ids[from + i] = out[2 * i];
      values[from + i] = out[2 * i + 1];
    }
  }

  /** The first position after {@code from} whose id is below the one before, or {@code to}. */
  private static int firstDescent(long[] ids, int from, int to) {
    for (int i = from + 1; i < to; i++) {
      if (Long.compareUnsigned(ids[i], ids[i - 1]) < 0) {
        return i;
      }
    }
    return to;
  }

  private static void insertionSort(long[] ids, long[] values, int from, int to) {
    for (int i = from + 1; i < to; i++) {
      long id = ids[i];
      long value = values[i];
      int at = i;
      for (; at > from && Long.compareUnsigned(ids[at - 1], id) > 0; at--) {
        ids[at] = ids[at - 1];
        values[at] = values[at - 1];
      }
      ids[at] = id;
      values[at] = value;
    }
  }
}
