package tessera.protocol.rows;

import java.io.IOException;
import tessera.internal.ByteSource;
import tessera.internal.Varints;
import tessera.protocol.WireException;
import tessera.protocol.encoding.Bytes;

/** Reads encoded rows and keys, or throws {@link WireException}. */
public final class ByteInput {
  private final ByteSource source;
  private final int end;

  public ByteInput(byte[] bytes) {
    this(bytes, 0, bytes.length);
  }

  public ByteInput(byte[] bytes, int from, int to) {
    source = new ByteSource(bytes, from, to - from);
    end = to;
  }

  public byte[] array() {
    return source.array();
  }

  public int position() {
    return end - source.available();
  }

  public boolean hasRemaining() {
    return source.available() > 0;
  }

  /** Little-endian. */
  public long readLong() {
    return Bytes.getLong(array(), skip(Long.BYTES));
  }

  public int readLength() {
    try {
      return Varints.readLength(source);
    } catch (IOException e) {
      throw new WireException("a length is malformed or cut short");
    }
  }

  /** Returns where the skipped bytes start. */
  public int skip(int count) {
    int start = position();
    if (source.skipBytes(count) != count) {
      throw new WireException("a row or key was cut short");
    }
    return start;
  }
}
