package tessera.engine.table.log;

import java.util.Arrays;
import tessera.engine.table.primitive.Bytes;
import tessera.engine.table.primitive.Fold;
import tessera.engine.table.primitive.LongMap;

/**
 * This round's updates to the keys of one shard of a {@link LogIndex}. They are buffered until
 * there are about as many as the map has entries, and then merged together, while the map is in the
 * cache (radix partitioning). Merging each as it came would cost a cache miss.
 */
final class PendingBin {
  private static final int LEAST_LONGS = 512;

  private final Fold fold;
  private final int stride;
  private final LongMap merged;
  private long[] buffer = {};
  private int length;

  PendingBin(Fold fold, int width) {
    this.fold = fold;
    stride = 1 + width;
    merged = new LongMap(LongMap.Use.PENDING, width);
  }

  /** Takes an entry whose value follows its key in an array, little-endian. */
  void add(long key, byte[] entries, int at) {
    if (length == buffer.length) {
      makeRoom();
    }
    buffer[length] = key;
    buffer[length + 1] = Bytes.getLong(entries, at + Long.BYTES);
    for (int i = 2; i < stride; i++) {
      buffer[length + i] = Bytes.getLong(entries, at + i * Long.BYTES);
    }
    length += stride;
  }

  private void makeRoom() {
    if (2L * length <= Math.max(LEAST_LONGS, (long) merged.size() * stride) || length == 0) {
      buffer = Arrays.copyOf(buffer, Math.max(stride, 2 * length));
    } else {
      mergeBuffer();
    }
  }

  /** All of the round's updates so far. */
  LongMap mergeBuffer() {
    int count = length / stride;
    length = 0;
    merged.mergeAll(buffer, count, fold);
    return merged;
  }

  long bytes() {
    return merged.bytes() + (long) Long.BYTES * buffer.length;
  }
}
