package tessera.protocol.rows;

import tessera.protocol.WireException;
import tessera.protocol.encoding.Bytes;

/** Reads what a {@link ByteOutput} wrote, or throws {@link WireException}. */
public final class ByteInput {
  private final byte[] bytes;
  private final int end;
  private int position;

  public ByteInput(byte[] bytes) {
    this(bytes, 0, bytes.length);
  }

  public ByteInput(byte[] bytes, int from, int to) {
    this.bytes = bytes;
    position = from;
    end = to;
  }

  public byte[] array() {
    return bytes;
  }

  public int position() {
    return position;
  }

  public boolean hasRemaining() {
    return position < end;
  }

  public long readLong() {
    return Bytes.getLong(bytes, skip(Long.BYTES));
  }

  public int readLength() {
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
  public int skip(int count) {
    if (count > end - position) {
      throw new WireException("a row or key was cut short");
    }
    position += count;
    return position - count;
  }
}
