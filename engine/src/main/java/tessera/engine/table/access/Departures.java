package tessera.engine.table.access;

import java.util.Arrays;
import tessera.engine.table.NumberTable;
import tessera.engine.table.Parcels;
import tessera.engine.table.primitive.LongMap;

/** Entries that are done with combining. They leave a chunk at a time, sorted by owner. */
final class Departures {
  private static final int CHUNK_LONGS = 64 << 10;

  private final NumberTable table;
  private final Outbox outbox;
  private final Parcels.Kind kind;
  private final int stride;
  private long[] entries;
  private int length;

  Departures(NumberTable table, Outbox outbox, Parcels.Kind kind) {
    this.table = table;
    this.outbox = outbox;
    this.kind = kind;
    stride = kind == Parcels.Kind.UPDATES ? 1 + table.width() : 1;
    entries = new long[stride];
  }

  /** Adds an update of one element. */
  void add(long key, long bits) {
    entries[length] = key;
    entries[length + 1] = bits;
    added();
  }

  /** Takes all of a map's entries. */
  void drain(LongMap map) {
    long[] slots = map.slots();
    for (int at = map.firstFrom(0); at >= 0; at = map.after(at)) {
      for (int i = 0; i < stride; i++) {
        entries[length + i] = slots[at + i];
      }
      added();
    }
    map.clear();
  }

  private void added() {
    length += stride;
    if (length == entries.length && length < CHUNK_LONGS) {
      entries = Arrays.copyOf(entries, 2 * length);
    } else if (length == entries.length) {
      send();
    }
  }

  void send() {
    if (length > 0) {
      outbox.sorter().send(entries, length / stride, stride, table, kind);
      length = 0;
    }
  }

  long bytes() {
    return (long) Long.BYTES * entries.length;
  }
}
