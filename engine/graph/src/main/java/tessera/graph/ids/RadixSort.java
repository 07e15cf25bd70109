package tessera.graph.ids;

import java.util.Arrays;

/**
 * Sorts unsigned ids, and says where each came from. Two least-significant-digit passes order them
 * by the leading bits in which they differ. That settles dense ids and nearly all random ones; ids
 * that share those bits and are still out of order are then sorted in the same way. One thread uses
 * an instance many times.
 */
public final class RadixSort {
  private static final int MAX_DIGIT_BITS = 12;
  private static final int MAX_INSERTION_SORTED = 24;

  private final int[] lowStarts = new int[1 << MAX_DIGIT_BITS];
  private final int[] highStarts = new int[1 << MAX_DIGIT_BITS];

  /** An id's leading bits in the high half, and its position in the low one. */
  private long[] keys = new long[0];

  private long[] scratch = new long[0];

  /** Sorts the first ids in place, and moves their values with them. */
  public void sort(long[] ids, int[] values, int count) {
    if (keys.length < count) {
      keys = new long[count + count / 8];
      scratch = new long[keys.length];
    }
    sort(ids, values, 0, count);
  }

  private void sort(long[] ids, int[] values, int from, int to) {
    if (to - from <= MAX_INSERTION_SORTED) {
      insertionSort(ids, values, from, to);
      return;
    }
    long least = Bits.minUnsigned(ids, from, to);
    int bits = Bits.toHold(Bits.maxUnsigned(ids, from, to) - least);
    int digitBits =
        Math.min(Math.min(MAX_DIGIT_BITS, Bits.toHold(to - from) / 2 + 3), (bits + 1) / 2);
    int shift = Math.max(0, bits - 2 * digitBits);
    count(ids, from, to, least, shift, digitBits);
    scatter(keys, scratch, from, to, lowStarts, Integer.SIZE, digitBits);
    scatter(scratch, keys, from, to, highStarts, Integer.SIZE + digitBits, digitBits);
    permute(ids, values, from, to);
    for (int next = from; shift > 0 && (next = firstDescent(ids, next, to)) < to; ) {
      long leading = (ids[next] - least) >>> shift;
      int first = next;
      while (first > from && (ids[first - 1] - least) >>> shift == leading) {
        first--;
      }
      while (next < to && (ids[next] - least) >>> shift == leading) {
        next++;
      }
      sort(ids, values, first, next);
    }
  }

  /** Makes the keys, and finds where the keys with each digit will start. */
  private void count(long[] ids, int from, int to, long least, int shift, int digitBits) {
    int digits = 1 << digitBits;
    Arrays.fill(lowStarts, 0, digits, 0);
    Arrays.fill(highStarts, 0, digits, 0);
    for (int i = from; i < to; i++) {
      int leading = (int) ((ids[i] - least) >>> shift);
      keys[i] = (long) leading << Integer.SIZE | i;
      lowStarts[leading & digits - 1]++;
      highStarts[leading >>> digitBits]++;
    }
    accumulate(lowStarts, digits, from);
    accumulate(highStarts, digits, from);
  }

  private static void accumulate(int[] counts, int length, int first) {
    for (int digit = 0, next = first; digit < length; digit++) {
      int count = counts[digit];
      counts[digit] = next;
      next += count;
    }
  }

  private static void scatter(
      long[] in, long[] out, int from, int to, int[] starts, int shift, int digitBits) {
    int mask = (1 << digitBits) - 1;
    for (int i = from; i < to; i++) {
      out[starts[(int) (in[i] >>> shift) & mask]++] = in[i];
    }
  }

  private void permute(long[] ids, int[] values, int from, int to) {
    for (int i = from; i < to; i++) {
      int origin = (int) keys[i];
      scratch[i] = ids[origin];
      keys[i] = values[origin];
    }
    System.arraycopy(scratch, from, ids, from, to - from);
    for (int i = from; i < to; i++) {
      values[i] = (int) keys[i];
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

  private static void insertionSort(long[] ids, int[] values, int from, int to) {
    for (int i = from + 1; i < to; i++) {
      long id = ids[i];
      int value = values[i];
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
