package tessera.engine.table.dense;

import java.io.IOException;
import java.io.InputStream;
import tessera.engine.table.primitive.Bytes;
import tessera.engine.wire.WireException;

/** Reads what a {@link BitOutput} wrote. */
final class BitInput {
  private final InputStream in;
  private final byte[] buffer = new byte[8 << 10];
  private int at;
  private int length;
  private long word;
  private int left;

  BitInput(InputStream in) {
    this.in = in;
  }

  long read(int bits) throws IOException {
    if (bits > Long.SIZE) {
      throw new WireException("a segment holds a number of " + bits + " bits");
    }
    long value = word;
    if (bits <= left) {
      word >>>= bits;
      left -= bits;
    } else {
      long next = nextWord();
      value |= next << left;
      word = next >>> 1 >>> (bits - left - 1);
      left += Long.SIZE - bits;
    }
    return bits == Long.SIZE ? value : value & ((1L << bits) - 1);
  }

  boolean readFlag() throws IOException {
    return read(1) != 0;
  }

  long readSized() throws IOException {
    return read((int) read(7));
  }

  private long nextWord() throws IOException {
    if (at == length) {
      length = in.readNBytes(buffer, 0, buffer.length) & -Long.BYTES;
      at = 0;
      if (length == 0) {
        throw new WireException("a segment was cut short");
      }
    }
    at += Long.BYTES;
    return Bytes.getLong(buffer, at - Long.BYTES);
  }
}
