package tessera.graph.ids;

/**
 * Finds which of some consecutive intervals of ids an id falls in. A directory on the leading bits
 * has many slots for each interval, so few slots hold more than one boundary.
 */
public final class Boundaries {
  private static final int MAX_DIRECTORY_BITS = 16;

  private final long[] starts;
  private final long first;
  private final int shift;

  /** The interval of each slot's first id, and of the id after the last slot. */
  private final int[] lowest;

  /** The starts ascend, and the first interval reaches down to 0 wherever it is said to start. */
  public Boundaries(long[] starts) {
    this.starts = starts;
    // The outermost intervals can be far longer than the rest, so only their near ends are covered.
    long inner = starts[Math.min(1, starts.length - 1)];
    long last = starts[starts.length - 1];
    long margin =
        Long.divideUnsigned(
            starts.length > 2 ? last - inner : last, Math.max(1, starts.length / 4));
    first = inner - Bits.minUnsigned(inner, margin);
    long span = last + Bits.minUnsigned(~last, margin) - first;
    int bits = Math.min(MAX_DIRECTORY_BITS, Bits.toHold(starts.length) + 6);
    shift = Math.max(0, Bits.toHold(span) - bits);
    lowest = new int[(int) (span >>> shift) + 1];
    for (int slot = 0, interval = 0; slot < lowest.length; slot++) {
      long id = first + ((long) slot << shift);
      while (interval + 1 < starts.length && Long.compareUnsigned(starts[interval + 1], id) <= 0) {
        interval++;
      }
      lowest[slot] = interval;
    }
  }

  /** Nearly always without an unpredictable branch. */
  public int floor(long id) {
    long slot = (id - first) >>> shift;
    if (Long.compareUnsigned(slot, lowest.length - 1) >= 0) {
      return Bits.firstAbove(starts, 1, starts.length, id) - 1;
    }
    int low = lowest[(int) slot];
    int high = lowest[(int) slot + 1];
    if (high - low > 1) {
      return Bits.firstAbove(starts, low + 1, high + 1, id) - 1;
    }
    return high - (Bits.isBelow(id, starts[high]) & high - low);
  }
}
