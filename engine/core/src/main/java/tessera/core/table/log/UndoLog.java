package tessera.core.table.log;

import tessera.core.table.primitive.LongList;

/**
 * The values that writes to a {@link LogMap} have replaced since some moment. It gives up once it
 * is too large beside the map, which must then be restored from its checkpoint.
 */
final class UndoLog {
  private static final int MAP_FRACTION = 4;
  private static final int LEAST_LIMIT_BYTES = 256 << 10;

  /** A removal stands for a key that had no value. */
  private Log records = new Log();

  private LongList addresses = new LongList();

  /** Whether the map was cleared, so that the records are all of it. */
  private boolean whole;

  private boolean givenUp;

  /** Before a key that has no value is given one. */
  void adding(LogMap map, byte[] key, int keyAt, int keyLength) {
    int size = LogRecord.sizeFor(keyLength, 0);
    if (takes(map, size)) {
      long address = append(size);
      byte[] slab = records.slab(address);
      LogRecord.writeHeader(slab, Log.offset(address), LogRecord.REMOVAL, keyLength, 0);
      System.arraycopy(key, keyAt, slab, LogRecord.keyAt(slab, Log.offset(address)), keyLength);
    }
  }

  /** Before a live record is changed or removed. */
  void replacing(LogMap map, byte[] slab, int at) {
    int size = LogRecord.size(slab, at);
    if (takes(map, size)) {
      long address = append(size);
      System.arraycopy(slab, at, records.slab(address), Log.offset(address), size);
    }
  }

  void clearing(LogMap map) {
    if (!whole && !givenUp) {
      map.forEachRecord(/* withTombstones= */ true, (slab, at) -> replacing(map, slab, at));
      whole = true;
    }
  }

  /** Writes the old values back, if it has them all. The map must not be logging here. */
  boolean undo(LogMap map) {
    if (whole) {
      map.clear();
    }
    for (int i = addresses.size() - 1; i >= 0; i--) {
      map.apply(records.slab(addresses.get(i)), Log.offset(addresses.get(i)));
    }
    return !givenUp;
  }

  long bytes() {
    return records.bytes() + addresses.bytes();
  }

  private boolean takes(LogMap map, int size) {
    if (whole || givenUp) {
      return false;
    }
    if (records.recordBytes() + size
        > Math.max(LEAST_LIMIT_BYTES, map.log().recordBytes() / MAP_FRACTION)) {
      givenUp = true;
      records = new Log();
      addresses = new LongList();
    }
    return !givenUp;
  }

  private long append(int size) {
    long address = records.append(size);
    addresses.add(address);
    return address;
  }
}
