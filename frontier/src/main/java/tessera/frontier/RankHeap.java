package tessera.frontier;

/**
 * Some of one queue's URLs by their positions among its {@link QueueSlots}: the greatest rank
 * first, and among equals the first discovered. It takes 8 bytes a URL, so ranks are compared as
 * floats.
 */
final class RankHeap extends LongHeap {
  /** The version of the table that the ranks are from. */
  final long version;

  /** Every URL before this position that is still fresh is in the heap. */
  int examined;

  long examinedInRound;

  RankHeap(long version, int examined) {
    this.version = version;
    this.examined = examined;
  }

  int bestPosition() {
    return (int) first();
  }

  /** NaN is no rank, and comes last. The two zeros are equal. */
  void add(double rank, int position) {
    // The bits of a float, changed so that a greater one is a lesser int.
    int bits =
        Float.floatToIntBits(Double.isNaN(rank) ? Float.NEGATIVE_INFINITY : (float) rank + 0f);
    push((long) ~(bits ^ (bits >> 31 >>> 1)) << 32 | position);
  }
}
