package tessera.jobs.cdlp;

import java.util.Arrays;
import tessera.api.Partitioner;

/** Finds the most frequent of some labels in linear time, with a hash table that it reuses. */
final class LabelCounter {
  /** XOR with this makes the signed order of longs the order of the ids. */
  private final long signFlip;

  private long[] slots = new long[0];
  private int[] counts = new int[0];

  LabelCounter(boolean signedIds) {
    signFlip = signedIds ? 0 : Long.MIN_VALUE;
  }

  /** The most frequent of the first {@code count} labels, and the smallest of those that tie. */
  long mostFrequent(long[] labels, int count) {
    int capacity = Math.multiplyExact(4, Integer.highestOneBit(count));
    if (capacity > slots.length) {
      slots = new long[capacity];
      counts = new int[capacity];
    }
    Arrays.fill(counts, 0, capacity, 0);
    long best = 0;
    int bestCount = 0;
    // The remaining labels cannot outnumber one that has a majority.
    for (int i = 0; i < count && bestCount <= count / 2; i++) {
      long label = labels[i];
      int slot = (int) Partitioner.mix(label) & (capacity - 1);
      while (counts[slot] != 0 && slots[slot] != label) {
        slot = (slot + 1) & (capacity - 1);
      }
      slots[slot] = label;
      int seen = ++counts[slot];
      if (seen > bestCount || (seen == bestCount && (label ^ signFlip) < (best ^ signFlip))) {
        best = label;
        bestCount = seen;
      }
    }
    return best;
  }
}
