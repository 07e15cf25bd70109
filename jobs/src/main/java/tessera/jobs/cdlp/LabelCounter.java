package tessera.jobs.cdlp;

import java.util.Arrays;

/** Finds the most frequent of some labels in linear time, with a hash table that it reuses. */
final class LabelCounter {
  /** The table for more would not fit in an array. */
  private static final int MAX_HASHED = (1 << 29) - 1;

  private final int maxHashed;

  /** XOR with this makes the signed order of longs the order of the ids. */
  private final long signFlip;

  private long[] slots = new long[0];
  private int[] counts = new int[0];

  LabelCounter(boolean signedIds) {
    this(signedIds, MAX_HASHED);
  }

  LabelCounter(boolean signedIds, int maxHashed) {
    this.maxHashed = maxHashed;
    signFlip = signedIds ? 0 : Long.MIN_VALUE;
  }

  /** Whether more than half of the first {@code count} labels are this one. */
  static boolean hasMajority(long label, long[] labels, int count) {
    int votes = 0;
    for (int i = 0; i < count; i++) {
      votes += Long.numberOfLeadingZeros(labels[i] ^ label) >>> 6;
    }
    return votes > count / 2;
  }

  /**
   * The most frequent of the first {@code count} labels, and the smallest of those that tie. It may
   * reorder them.
   */
  long mostFrequent(long[] labels, int count) {
    if (count > maxHashed) {
      return longestRun(labels, count);
    }
    int capacity = Math.multiplyExact(4, Integer.highestOneBit(count));
    if (capacity > slots.length) {
      slots = new long[capacity];
      counts = new int[capacity];
    }
    Arrays.fill(counts, 0, capacity, 0);
    int shift = Long.numberOfLeadingZeros(capacity - 1);
    long best = 0;
    int bestCount = 0;
    // The remaining labels cannot outnumber one that has a majority.
    for (int i = 0; i < count && bestCount <= count / 2; i++) {
      long label = labels[i];
      int slot = (int) (label * 0x9e3779b97f4a7c15L >>> shift);
      while (counts[slot] != 0 && slots[slot] != label) {
        slot = (slot + 1) & (capacity - 1);
      }
      slots[slot] = label;
      int seen = ++counts[slot];
      if (seen > bestCount || (seen == bestCount && precedes(label, best))) {
        best = label;
        bestCount = seen;
      }
    }
    return best;
  }

  private long longestRun(long[] labels, int count) {
    Arrays.sort(labels, 0, count);
    long best = 0;
    int bestCount = 0;
    for (int i = 0, seen = 0; i < count; i++) {
      seen = i > 0 && labels[i] == labels[i - 1] ? seen + 1 : 1;
      if (seen > bestCount || (seen == bestCount && precedes(labels[i], best))) {
        best = labels[i];
        bestCount = seen;
      }
    }
    return best;
  }

  private boolean precedes(long label, long other) {
    return (label ^ signFlip) < (other ^ signFlip);
  }
}
