package tessera.core.table.log;

import tessera.core.table.primitive.LongCopies;
import tessera.core.table.primitive.RowMerger;

/** What all of a round's sorted writes to one key of a {@link HashedPartition} come to. */
final class NumberWrites {
  /** The updates, merged with the greatest put. */
  final long[] value;

  /** If not, the key is only removed. */
  boolean hasValue;

  /** Whether a put or a removal drops the frozen value. */
  boolean replaces;

  private final RowMerger rows;
  private final long[] next;
  private final long[] greatestPut;

  NumberWrites(RowMerger rows) {
    this.rows = rows;
    value = new long[rows.width()];
    next = new long[rows.width()];
    greatestPut = new long[rows.width()];
  }

  /** Takes the writes of the cursor's key, and says whether it is now at another. */
  boolean readFrom(MergedCursor writes) {
    hasValue = false;
    replaces = false;
    boolean hasPut = false;
    boolean more;
    do {
      int operation = LogRecord.state(writes.bytes, writes.at);
      replaces |= operation != WriteBuffer.UPDATE;
      if (operation != WriteBuffer.REMOVE) {
        LongCopies.fromBytes(writes.bytes, writes.keyAt() + Long.BYTES, next, 0, next.length);
      }
      if (operation == WriteBuffer.UPDATE) {
        merge(next);
      } else if (operation == WriteBuffer.PUT && (!hasPut || beatsGreatestPut())) {
        System.arraycopy(next, 0, greatestPut, 0, next.length);
        hasPut = true;
      }
      more = writes.next();
    } while (more && !writes.isAtNewKey());
    if (hasPut) {
      merge(greatestPut);
    }
    return more;
  }

  private void merge(long[] other) {
    if (hasValue) {
      rows.merge(value, 0, other, 0);
    } else {
      System.arraycopy(other, 0, value, 0, value.length);
    }
    hasValue = true;
  }

  private boolean beatsGreatestPut() {
    int order = 0;
    for (int i = 0; i < next.length && order == 0; i++) {
      order = rows.merger().compare(next[i], greatestPut[i]);
    }
    return order > 0;
  }
}
