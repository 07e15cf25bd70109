package tessera.core.table.log;

import org.jspecify.annotations.Nullable;
import tessera.api.ObjectTable;
import tessera.core.table.primitive.UpdateMap;
import tessera.internal.ByteSink;
import tessera.protocol.WireException;
import tessera.protocol.encoding.Bytes;

/**
 * Encoded writes to a table of objects, one after another. A write has the same bytes on its
 * sender, on the network and on its owner: the low 32 bits of its key's hash, and then a {@link
 * LogRecord} whose state is the operation.
 */
public final class WriteBuffer {
  public static final int UPDATE = 0;
  public static final int PUT = 1;
  public static final int REMOVE = 2;

  static final int HASH_BYTES = Integer.BYTES;
  private static final int SHORT_HEADER_BYTES = HASH_BYTES + LogRecord.sizeFor(0, 0);
  private static final int ALWAYS_KEPT_BYTES = 1 << 10;
  private static final int LINE_BYTES = 64;

  private final ByteSink sink = new ByteSink(0);
  private int count;
  private int peakLength;
  private int idleRounds;

  /** Written only so that the loads that warm the cache are not optimised away. */
  int warmed;

  /** Holds the writes from place 0. Adding one may replace it. */
  public byte[] array() {
    return sink.array();
  }

  public int length() {
    return sink.length();
  }

  public int count() {
    return count;
  }

  /** Encodes a write, and returns its place. If that throws, the buffer is as it was. */
  public <K, V> int add(ObjectTable<K, V> table, int operation, K key, @Nullable V value) {
    int start = sink.reserve(SHORT_HEADER_BYTES);
    int before = count;
    try {
      int keyLength = TableCodecs.writeKey(table, key, sink);
      int valueLength =
          operation == REMOVE ? 0 : TableCodecs.writeValue(table, table.valueCodec(), value, sink);
      int keyAt = start + SHORT_HEADER_BYTES;
      TableCodecs.checkValue(table, sink.array(), keyAt, keyLength, valueLength);
      int hash = (int) LogMap.hash(sink.array(), keyAt, keyLength);
      int wider = HASH_BYTES + LogRecord.sizeFor(keyLength, valueLength) - (sink.length() - start);
      if (wider > 0) {
        sink.reserve(wider);
        System.arraycopy(sink.array(), keyAt, sink.array(), keyAt + wider, keyLength + valueLength);
      }
      writeHeader(start, hash, operation, keyLength, valueLength);
      return start;
    } finally {
      if (count == before) {
        sink.truncate(start);
      }
    }
  }

  /** Adds an update to the key of another buffer's write. */
  void addUpdate(byte[] writes, int at, byte[] value, int valueLength) {
    int keyLength = keyLength(writes, at);
    int start = sink.reserve(HASH_BYTES + LogRecord.sizeFor(keyLength, valueLength));
    writeHeader(start, hash(writes, at), UPDATE, keyLength, valueLength);
    int keyAt = keyAt(sink.array(), start);
    System.arraycopy(writes, keyAt(writes, at), sink.array(), keyAt, keyLength);
    System.arraycopy(value, 0, sink.array(), keyAt + keyLength, valueLength);
  }

  private void writeHeader(int start, int hash, int operation, int keyLength, int valueLength) {
    Bytes.putInt(sink.array(), start, hash);
    LogRecord.writeHeader(sink.array(), start + HASH_BYTES, operation, keyLength, valueLength);
    count++;
  }

  /** Reads part of the array into the cache, in a loop whose misses overlap. */
  void warm(int from, int length) {
    byte[] writes = array();
    int seen = 0;
    for (int line = 0; line < Math.min(writes.length - from, length) / LINE_BYTES; line++) {
      seen += writes[from + line * LINE_BYTES];
    }
    warmed = seen;
  }

  /** Copies one write. */
  void append(byte[] writes, int at, int size) {
    sink.write(writes, at, size);
    count++;
  }

  /** Copies a write that lacks its hash. */
  void appendRecord(byte[] record, int at) {
    long hash = LogMap.hash(record, LogRecord.keyAt(record, at), LogRecord.keyLength(record, at));
    sink.writeInt(Integer.reverseBytes((int) hash));
    append(record, at, LogRecord.size(record, at));
  }

  /** After {@link #clear}, takes back the writes at the front of the array, and adds another's. */
  void refill(int frontLength, int frontCount, WriteBuffer other) {
    sink.reserve(frontLength);
    sink.write(other.array(), 0, other.length());
    count = frontCount + other.count;
  }

  public void clear() {
    peakLength = Math.max(peakLength, sink.length());
    sink.truncate(0);
    count = 0;
  }

  /** Clears, and gives up its array if recent rounds used little of it. */
  public void endRound() {
    clear();
    idleRounds =
        sink.array().length > Math.max(ALWAYS_KEPT_BYTES, 8L * peakLength) ? idleRounds + 1 : 0;
    if (idleRounds >= UpdateMap.MAX_IDLE_ROUNDS) {
      sink.reallocate(peakLength);
    }
    peakLength = 0;
  }

  public long bytes() {
    return sink.array().length;
  }

  public static int hash(byte[] writes, int at) {
    return Bytes.getInt(writes, at);
  }

  static int operation(byte[] writes, int at) {
    return LogRecord.state(writes, at + HASH_BYTES);
  }

  public static int keyAt(byte[] writes, int at) {
    return LogRecord.keyAt(writes, at + HASH_BYTES);
  }

  public static int keyLength(byte[] writes, int at) {
    return LogRecord.keyLength(writes, at + HASH_BYTES);
  }

  static int valueAt(byte[] writes, int at) {
    return LogRecord.valueAt(writes, at + HASH_BYTES);
  }

  static int valueLength(byte[] writes, int at) {
    return LogRecord.valueLength(writes, at + HASH_BYTES);
  }

  public static int size(byte[] writes, int at) {
    return HASH_BYTES + LogRecord.size(writes, at + HASH_BYTES);
  }

  /** The size of a write that came from the network, and must end by a given place. */
  static int checkedSize(byte[] writes, int at, int end) {
    if (end - at >= SHORT_HEADER_BYTES && (writes[at + HASH_BYTES] & 0xff) <= REMOVE) {
      int size = size(writes, at);
      if (size <= end - at) {
        return size;
      }
    }
    if (end - at < SHORT_HEADER_BYTES
        || keyAt(writes, at) > end
        || (keyLength(writes, at) | valueLength(writes, at)) >>> 29 != 0
        || size(writes, at) > end - at
        || operation(writes, at) > REMOVE) {
      throw new WireException("a message holds a malformed write, or was cut short");
    }
    return size(writes, at);
  }
}
