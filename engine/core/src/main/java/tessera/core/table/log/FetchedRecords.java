package tessera.core.table.log;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Records that one round has read from a partition's {@link Runs}, so that its kernels and its
 * commit need not read them again. Safe for any thread.
 */
final class FetchedRecords {
  private static final int OVERHEAD_BYTES = 128;

  private final AtomicLong bytes = new AtomicLong();

  /** Replaced to free its table. */
  private volatile Map<ByteBuffer, byte[]> byKey = new ConcurrentHashMap<>();

  long bytes() {
    return bytes.get();
  }

  byte @Nullable [] get(byte[] key, int at, int length) {
    return bytes.get() == 0 ? null : byKey.get(ByteBuffer.wrap(key, at, length));
  }

  /** Copies a record, unless it holds so many bytes already. */
  void add(byte[] from, int at, long maxBytes) {
    int size = LogRecord.size(from, at);
    if (bytes.get() + size <= maxBytes) {
      bytes.addAndGet(OVERHEAD_BYTES + size);
      byte[] record = Arrays.copyOfRange(from, at, at + size);
      byKey.put(
          ByteBuffer.wrap(record, LogRecord.keyAt(record, 0), LogRecord.keyLength(record, 0)),
          record);
    }
  }

  void clear() {
    bytes.set(0);
    if (!byKey.isEmpty()) {
      byKey = new ConcurrentHashMap<>();
    }
  }
}
