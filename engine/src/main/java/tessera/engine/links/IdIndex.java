package tessera.engine.links;

import java.util.Arrays;

/**
 * Finds an id among ids in unsigned order: a directory on the leading bits, then a binary search of
 * the few ids that share them. Clustered ids only make the search longer.
 */
final class IdIndex {
  private final long[] ids;
  private final long first;
  private final long span;
  private final int shift;
  private final int[] directory;

  /** Indexes ascending ids. Those before {@code from} are left out of the directory. */
  private IdIndex(long[] ids, int from, int directoryBits) {
    this.ids = ids;
    first = from < ids.length ? ids[from] : 0;
    span = from < ids.length ? ids[ids.length - 1] - first : 0;
    shift = Math.max(0, Bits.toHold(span) - Math.max(1, directoryBits));
    directory = new int[(int) (span >>> shift) + 2];
    directory[0] = from;
    for (int i = from; i < ids.length; i++) {
      directory[(int) ((ids[i] - first) >>> shift) + 1]++;
    }
    for (int slot = 1; slot < directory.length; slot++) {
      directory[slot] += directory[slot - 1];
    }
  }

  /** For many ids, with about one to a slot of the directory. */
  static IdIndex ofPages(long[] ids) {
    return new IdIndex(ids, 0, Bits.toHold(ids.length));
  }

  /**
   * For a few bounds, the first of which is below every id asked for and may be far below the rest.
   * Most slots hold no bound, so most searches end at the directory.
   */
  static IdIndex ofBounds(long[] bounds) {
    return new IdIndex(bounds, 1, Math.min(16, Bits.toHold(bounds.length) + 6));
  }

  /** The index of the last id that is not above this one, or -1 if all are. */
  int floor(long id) {
    int slot = slotOf(id);
    int low = directory[slot];
    int high = directory[slot + 1];
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (Long.compareUnsigned(ids[middle], id) <= 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low - 1;
  }

  private int slotOf(long id) {
    // Clamped, not tested: a test would be mispredicted for ids in the first and last ranges.
    long above = Math.max(id ^ Long.MIN_VALUE, first ^ Long.MIN_VALUE) - (first ^ Long.MIN_VALUE);
    long offset = Math.min(above ^ Long.MIN_VALUE, span ^ Long.MIN_VALUE) ^ Long.MIN_VALUE;
    return (int) (offset >>> shift);
  }

  /** Guesses in loops without branches, whose cache misses overlap, and then checks the guesses. */
  void indexesOf(long[] wanted, int count, int[] indexes) {
    int last = ids.length - 1;
    if (last < 0) {
      Arrays.fill(indexes, 0, count, -1);
      return;
    }
    for (int i = 0; i < count; i++) {
      indexes[i] = directory[slotOf(wanted[i])];
    }
    for (int i = 0; i < count; i++) {
      int guess = Math.min(indexes[i], last);
      indexes[i] = Math.min(guess + (int) ((ids[guess] - wanted[i]) >>> 63), last);
    }
    for (int i = 0; i < count; i++) {
      if (ids[indexes[i]] != wanted[i]) {
        indexes[i] = indexOf(wanted[i]);
      }
    }
  }

  void floors(long[] wanted, int count, int[] floors) {
    for (int i = 0; i < count; i++) {
      floors[i] = floor(wanted[i]);
    }
  }

  /** The id's index, or -1 if it is absent. */
  int indexOf(long id) {
    int floor = floor(id);
    return floor >= 0 && ids[floor] == id ? floor : -1;
  }
}
