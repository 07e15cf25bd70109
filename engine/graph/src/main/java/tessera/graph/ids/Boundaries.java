package tessera.graph.ids;

/**
 * Finds which of some consecutive intervals of ids an id falls in. A directory on the leading bits
 * has many slots for each interval, so nearly every search ends there.
 */
public final class Boundaries {
  private static final int MAX_DIRECTORY_BITS = 16;

  /** In the directory, for a slot that holds a boundary. */
  private static final char DIVIDED = Character.MAX_VALUE;

  private final long[] starts;
  private final long first;
  private final int shift;

  /** The interval that all of a slot's ids fall in. */
  private final char[] directory;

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
    directory = new char[(int) (span >>> shift)];
    lowest = new int[directory.length + 1];
    for (int slot = 0, interval = 0; slot < lowest.length; slot++) {
      long id = first + ((long) slot << shift);
      while (interval + 1 < starts.length && Long.compareUnsigned(starts[interval + 1], id) <= 0) {
        interval++;
      }
      lowest[slot] = interval;
    }
    for (int slot = 0; slot < directory.length; slot++) {
      boolean whole = lowest[slot] == lowest[slot + 1] && lowest[slot] < DIVIDED;
      directory[slot] = whole ? (char) lowest[slot] : DIVIDED;
    }
  }

  public int count() {
    return starts.length;
  }

  public int floor(long id) {
    long slot = (id - first) >>> shift;
    if (Long.compareUnsigned(slot, directory.length) >= 0) {
      return search(id, 0, starts.length - 1);
    }
    char interval = directory[(int) slot];
    return interval != DIVIDED ? interval : search(id, lowest[(int) slot], lowest[(int) slot + 1]);
  }

  public void floors(long[] ids, int count, int[] intervals) {
    for (int i = 0; i < count; i++) {
      intervals[i] = floor(ids[i]);
    }
  }

  private int search(long id, int low, int high) {
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      if (Long.compareUnsigned(starts[middle], id) <= 0) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }
}
