package tessera.core.published;

import tessera.core.table.primitive.Bytes;
import tessera.core.wire.WireException;

/** Reads what a {@link ByteOutput} wrote, or throws {@link WireException}. */
final class ByteInput {
  private final byte[] bytes;
  private final int end;
  private int position;

  ByteInput(byte[] bytes) {
    this(bytes, 0, bytes.length);
  }

  ByteInput(byte[] bytes, int from, int to) {
    this.bytes = bytes;
    position = from;
    end = to;
  }

  byte[] array() {
    return bytes;
  }

  int position() {
    return position;
  }

  boolean hasRemaining() {
    return position < end;
  }

  long readLong() {
    return Bytes.getLong(bytes, skip(Long.BYTES));
  }

  int readLength() {
    int length = 0;
    for (int shift = 0; shift < 28; shift += 7) {
      byte next = bytes[skip(1)];
      length |= (next & 0x7f) << shift;
      if (next >= 0) {
        return length;
      }
    }
    throw new WireException("a length is malformed");
  }

  /** Returns where the skipped bytes start. */
  int skip(int count) {
    if (count > end - position) {
      throw new WireException("a row or key was cut short");
    }
    position += count;
    return position - count;
  }
}
