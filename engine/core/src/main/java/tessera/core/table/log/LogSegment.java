package tessera.core.table.log;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Arrays;
import tessera.core.table.primitive.LongList;
import tessera.internal.ByteSink;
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

  static void write(Log log, long[] changed, OutputStream out) throws IOException {
    ByteSink buffer = new ByteSink(64);
    for (long next = log.firstFrom(log.tail()); next < log.head(); next = log.after(next)) {
      byte[] slab = log.slab(next);
      int at = Log.offset(next);
      // Rounds go on marking records as replaced, so the state is read once. The rest is fixed.
      int state = LogRecord.state(slab, at);
      if (state != LogRecord.REPLACED) {
        int size = LogRecord.size(slab, at);
        int copied = Math.min(size, BUFFER_BYTES);
        int start = buffer.length();
        buffer.write(slab, at, copied);
        LogRecord.setState(
            buffer.array(), start, state == LogRecord.REMOVAL ? state : LogRecord.LIVE);
        passOnIfFull(buffer, out);
        if (copied < size) {
          out.write(slab, at + copied, size - copied);
        }
      }
    }
    buffer.write(END);
    buffer.writeInt(Integer.reverseBytes(changed.length));
    for (long key : changed) {
      buffer.writeLittleEndianLong(key);
      passOnIfFull(buffer, out);
    }
    out.write(buffer.array(), 0, buffer.length());
  }

  private static void passOnIfFull(ByteSink buffer, OutputStream out) throws IOException {
    if (buffer.length() >= BUFFER_BYTES) {
      out.write(buffer.array(), 0, buffer.length());
      buffer.clear();
    }
  }

  /**
   * Visits the records of a segment, and replaces the list of changed keys.
   *
   * @param width how many longs a value has, in a table with long keys; otherwise 0
   */
  static void read(InputStream segment, int width, LongList changed, LogRecord.Visitor visitor)
      throws IOException {
    LogSegment reader = new LogSegment(segment);
    while (reader.need(1)[reader.at] != END) {
      reader.readRecord(width, visitor);
    }
    int count = Bytes.getInt(reader.need(1 + Integer.BYTES), reader.at + 1);
    reader.at += 1 + Integer.BYTES;
    changed.clear();
    for (int i = 0; i < count; i++) {
      changed.add(Bytes.getLong(reader.need(Long.BYTES), reader.at));
      reader.at += Long.BYTES;
    }
  }

  private void readRecord(int width, LogRecord.Visitor visitor) throws IOException {
    int state = buffer[at] & ~LogRecord.WIDE;
    int headerBytes = LogRecord.keyAt(buffer, at) - at;
    need(headerBytes);
    int keyLength = LogRecord.keyLength(buffer, at);
    int valueLength = LogRecord.valueLength(buffer, at);
    boolean live = state == LogRecord.LIVE;
    if ((!live && state != LogRecord.REMOVAL && state != LogRecord.TOMBSTONE)
        || (keyLength | valueLength) >>> 29 != 0
        || (width > 0 && keyLength != Long.BYTES)
        || (width > 0 && live && valueLength != width * Long.BYTES)) {
      throw new WireException("a segment holds a malformed record");
    }
    need(headerBytes + keyLength + valueLength);
    visitor.visit(buffer, at);
    at += headerBytes + keyLength + valueLength;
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
