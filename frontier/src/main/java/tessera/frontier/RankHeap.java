package tessera.frontier;

import java.util.Arrays;

/**
 * Some of one queue's URLs by their positions among its {@link QueueSlots}: the greatest rank
 * first, and among equals the first discovered. It is a binary heap of 8 bytes a URL, so ranks are
 * compared as floats.
 */
final class RankHeap {
  /** The version of the table that the ranks are from. */
  final long version;

  /** Every URL before this position that is still fresh is in the heap. */
  int examined;

  long examinedInRound;
  private long[] entries = {};
  private int size;

  RankHeap(long version, int examined) {
    this.version = version;
    this.examined = examined;
  }

  boolean isEmpty() {
    return size == 0;
  }

  int bestPosition() {
    return (int) entries[0];
  }

  void add(double rank, int position) {
    // The bits of a float, changed so that a greater one is a lesser int.
    int bits = Float.floatToIntBits((float) rank);
    long entry = (long) ~(bits ^ (bits >> 31 >>> 1)) << 32 | position;
    if (size == entries.length) {
      entries = Arrays.copyOf(entries, 4 + size + size / 2);
    }
    int at = size++;
    for (; at > 0 && entries[(at - 1) / 2] > entry; at = (at - 1) / 2) {
      entries[at] = entries[(at - 1) / 2];
    }
    entries[at] = entry;
  }

  void removeBest() {
    long last = entries[--size];
    int at = 0;
    for (int child = 1; child < size; child = 2 * at + 1) {
      if (child + 1 < size && entries[child + 1] < entries[child]) {
        child++;
      }
      if (entries[child] >= last) {
        break;
      }
      entries[at] = entries[child];
      at = child;
    }
    entries[at] = last;
    if (size < entries.length / 4) {
      entries = Arrays.copyOf(entries, 2 * size);
    }
  }
}
