package tessera.engine.links;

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

  /** Indexes ascending ids, with at most 2 to the given power slots in the directory. */
  IdIndex(long[] ids, int directoryBits) {
    this.ids = ids;
    first = ids.length == 0 ? 0 : ids[0];
    span = ids.length == 0 ? 0 : ids[ids.length - 1] - first;
    shift = Math.max(0, Bits.toHold(span) - Math.max(1, directoryBits));
    directory = new int[(int) (span >>> shift) + 2];
    for (long id : ids) {
      directory[(int) ((id - first) >>> shift) + 1]++;
    }
    for (int slot = 1; slot < directory.length; slot++) {
      directory[slot] += directory[slot - 1];
    }
  }

  /** The index of the last id that is not above this one, or -1 if all are. */
  int floor(long id) {
    long offset = id - first;
    if (Long.compareUnsigned(offset, span) > 0) {
      return Long.compareUnsigned(id, first) < 0 ? -1 : ids.length - 1;
    }
    int slot = (int) (offset >>> shift);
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

  /** The id's index, or -1 if it is absent. */
  int indexOf(long id) {
    int floor = floor(id);
    return floor >= 0 && ids[floor] == id ? floor : -1;
  }
}
