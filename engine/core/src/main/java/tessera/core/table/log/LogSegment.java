package tessera.core.table.log;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Arrays;
import tessera.core.table.primitive.LongList;
import tessera.protocol.WireException;
import tessera.protocol.encoding.Bytes;

/**
 * A segment of a {@link LogChain} as bytes: live records and removals in the log's order, an end
 * mark, then the number of keys that the last round changed, and those.
 */
final class LogSegment {
  private static final byte END = -1;
  private static final int BUFFER_BYTES = 64 << 10;

  private final InputStream in;
  private byte[] buffer = new byte[8 << 10];
  private int at;
  private int length;

  private LogSegment(InputStream in) {
    this.in = in;
  }

  static void write(Log log, long expectedBytes, long[] changed, OutputStream out)
      throws IOException {
    // Rounds go on marking records as replaced, so `out` is only ever shown a copy.
    byte[] buffer = new byte[Math.clamp(expectedBytes + 8L * changed.length + 8, 64, BUFFER_BYTES)];
    int length = 0;
    for (long next = log.firstFrom(log.tail()); next < log.head(); next = log.after(next)) {
      byte[] slab = log.slab(next);
      int at = Log.offset(next);
      int state = LogRecord.state(slab, at);
      if (state == LogRecord.REPLACED) {
        continue;
      }
      int size = LogRecord.size(slab, at);
      length = makeRoom(buffer, length, size, out);
      int copied = Math.min(size, buffer.length);
      System.arraycopy(slab, at, buffer, length, copied);
      LogRecord.setState(buffer, length, state == LogRecord.REMOVAL ? state : LogRecord.LIVE);
      length += copied;
      if (copied < size) {
        length = makeRoom(buffer, length, size, out);
        out.write(slab, at + copied, size - copied);
      }
    }
    length = makeRoom(buffer, length, 1 + Integer.BYTES, out);
    buffer[length] = END;
    Bytes.putInt(buffer, length + 1, changed.length);
    length += 1 + Integer.BYTES;
    for (long key : changed) {
      length = makeRoom(buffer, length, Long.BYTES, out);
      Bytes.putLong(buffer, length, key);
      length += Long.BYTES;
    }
    out.write(buffer, 0, length);
  }

  private static int makeRoom(byte[] buffer, int length, int more, OutputStream out)
      throws IOException {
    if (more <= buffer.length - length) {
      return length;
    }
    out.write(buffer, 0, length);
    return 0;
  }

  /**
   * Applies a segment to a map, and replaces the list of changed keys.
   *
   * @param width how many longs a value has, in a table with long keys; otherwise 0
   */
  static void read(InputStream segment, int width, LogMap map, LongList changed, Runnable afterEach)
      throws IOException {
    LogSegment reader = new LogSegment(segment);
    while (reader.need(1)[reader.at] != END) {
      reader.readRecord(width, map);
      afterEach.run();
    }
    int count = Bytes.getInt(reader.need(1 + Integer.BYTES), reader.at + 1);
    reader.at += 1 + Integer.BYTES;
    changed.clear();
    for (int i = 0; i < count; i++) {
      changed.add(Bytes.getLong(reader.need(Long.BYTES), reader.at));
      reader.at += Long.BYTES;
    }
  }

  private void readRecord(int width, LogMap map) throws IOException {
    int state = buffer[at] & ~LogRecord.WIDE;
    int headerBytes = LogRecord.keyAt(buffer, at) - at;
    need(headerBytes);
    int keyLength = LogRecord.keyLength(buffer, at);
    int valueLength = LogRecord.valueLength(buffer, at);
    boolean live = state == LogRecord.LIVE;
    if ((!live && state != LogRecord.REMOVAL)
        || (keyLength | valueLength) >>> 29 != 0
        || (width > 0 && keyLength != Long.BYTES)
        || (width > 0 && live && valueLength != width * Long.BYTES)) {
      throw new WireException("a segment holds a malformed record");
    }
    need(headerBytes + keyLength + valueLength);
    int key = at + headerBytes;
    if (live) {
      long found = map.find(buffer, key, keyLength);
      map.put(found, buffer, key, keyLength, buffer, key + keyLength, valueLength);
    } else {
      map.remove(buffer, key, keyLength);
    }
    at = key + keyLength + valueLength;
  }

  /** Buffers this many bytes. The buffer grows as they arrive, so a false length costs nothing. */
  private byte[] need(int bytes) throws IOException {
    while (length - at < bytes) {
      System.arraycopy(buffer, at, buffer, 0, length - at);
      length -= at;
      at = 0;
      if (length == buffer.length) {
        buffer = Arrays.copyOf(buffer, Math.min(bytes, 2 * length));
      }
      int read = in.readNBytes(buffer, length, buffer.length - length);
      if (read == 0) {
        throw new WireException("a segment was cut short");
      }
      length += read;
    }
    return buffer;
  }
}
