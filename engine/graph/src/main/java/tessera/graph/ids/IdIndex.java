package tessera.graph.ids;

import java.util.Arrays;

/**
 * Finds an id among ids in unsigned order: a directory on the leading bits, then a binary search of
 * the few ids that share them. Clustered ids only make the search longer.
 */
public final class IdIndex {
  private final long[] ids;
  private final long first;
  private final long span;
  private final int shift;
  private final int[] directory;

  public IdIndex(long[] ids) {
    this.ids = ids;
    first = ids.length == 0 ? 0 : ids[0];
    span = ids.length == 0 ? 0 : ids[ids.length - 1] - first;
    shift = Math.max(0, Bits.toHold(span) - Bits.toHold(ids.length));
    directory = new int[(int) (span >>> shift) + 2];
    for (long id : ids) {
      directory[(int) ((id - first) >>> shift) + 1]++;
    }
    for (int slot = 1; slot < directory.length; slot++) {
      directory[slot] += directory[slot - 1];
    }
  }

  private int slotOf(long id) {
    // Clamped, not tested, so that the loops that guess have no branches.
    long above = Math.max(id ^ Long.MIN_VALUE, first ^ Long.MIN_VALUE) - (first ^ Long.MIN_VALUE);
    long offset = Math.min(above ^ Long.MIN_VALUE, span ^ Long.MIN_VALUE) ^ Long.MIN_VALUE;
    return (int) (offset >>> shift);
  }

  /** Guesses in loops without branches, whose cache misses overlap, and then checks the guesses. */
  public void indexesOf(long[] wanted, int count, int[] indexes) {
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

  /** The id's index, or -1 if it is absent. */
  public int indexOf(long id) {
    int slot = slotOf(id);
    int floor = Bits.firstAbove(ids, directory[slot], directory[slot + 1], id) - 1;
    return floor >= 0 && ids[floor] == id ? floor : -1;
  }
}
