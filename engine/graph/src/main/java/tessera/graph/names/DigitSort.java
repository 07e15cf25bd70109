package tessera.graph.names;

import java.util.Arrays;

/**
 * A quicksort of distinct longs, none of them negative, in which no branch depends on a comparison.
 * The JDK's is as fast only with AVX-512. Ties are treated as in pdqsort (Peters, 2021). For one
 * thread.
 */
final class DigitSort {
  /** So few are sorted by counting the lesser ones of each. */
  private static final int FEW = 8;

  /** Only bad pivots lead deeper. */
  private static final int MAX_DEPTH = 64;

  private final long[] few = new long[FEW];

  /** Those that differ only in so many low bits end up side by side, in any order. */
  void sort(long[] values, int from, int to, int lowBits) {
    sort(values, from, to, 1L << lowBits, 0, 0);
  }

  /**
   * @param unit the least difference that counts
   * @param floor no value is less
   */
  private void sort(long[] values, int from, int to, long unit, long floor, int depth) {
    if (to - from <= FEW) {
      sortFew(values, from, to - from);
    } else if (depth == MAX_DEPTH) {
      Arrays.sort(values, from, to);
    } else {
      int quarter = (to - from) >>> 2;
      long pivot =
          median(values[from + quarter], values[from + 2 * quarter], values[to - quarter]) & -unit;
      boolean least = pivot == floor;
      int middle = partition(values, from, to, least ? pivot + unit : pivot);
      if (!least) {
        sort(values, from, middle, unit, floor, depth + 1);
      }
      sort(values, middle, to, unit, pivot, depth + 1);
    }
  }

  /** Lomuto's scheme, which swaps every time. Returns where those below the pivot end. */
  private static int partition(long[] values, int from, int to, long pivot) {
    int end = from;
    for (int i = from; i < to; i++) {
      long value = values[i];
      values[i] = values[end];
      values[end] = value;
      end += isBelow(value, pivot);
    }
    return end;
  }

  private void sortFew(long[] values, int from, int count) {
    if (count < 2) {
      return;
    }
    long[] copy = few;
    for (int i = 0; i < FEW; i++) {
      // Beyond the count, the greatest long.
      copy[i] = values[from + Math.min(i, count - 1)] | (((long) (count - 1 - i) >> 63) >>> 1);
    }
    for (int i = 0; i < count; i++) {
      long value = copy[i];
      int lesser = 0;
      for (int other = 0; other < FEW; other++) {
        lesser += isBelow(copy[other], value);
      }
      values[from + lesser] = value;
    }
  }

  static long median(long first, long second, long third) {
    long low = min(first, second);
    long middle = min(first ^ second ^ low, third);
    return low ^ middle ^ min(low, middle);
  }

  private static long min(long one, long other) {
    return other + ((one - other) & ((one - other) >> 63));
  }

  static int isBelow(long one, long other) {
    return (int) ((one - other) >>> 63);
  }
}
