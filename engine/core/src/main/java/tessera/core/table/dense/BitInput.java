package tessera.core.table.dense;

import java.io.IOException;
import java.io.InputStream;
import tessera.protocol.WireException;
import tessera.protocol.encoding.Bytes;

/** Reads what a {@link BitOutput} wrote. Each read is one load, wherever its bits lie. */
final class BitInput {
  /** The most that any block can claim to take: 64 numbers of 71 bits, and its head. */
  private static final int BLOCK_BYTES = BitOutput.BLOCK_BYTES;

  private static final int READ_BYTES = 16 << 10;

  private final InputStream in;
  private final byte[] buffer = new byte[READ_BYTES + BLOCK_BYTES];
  private int positionBits;
  private int length;

  BitInput(InputStream in) {
    this.in = in;
  }

  /** Must be called before each block and after the last, to find out if that one was whole. */
  void refill() throws IOException {
    if (positionBits > Byte.SIZE * length) {
      throw new WireException("a segment was cut short");
    }
    int at = positionBits >>> 3;
    if (length - at < BLOCK_BYTES) {
      System.arraycopy(buffer, at, buffer, 0, length - at);
      length -= at;
      positionBits &= 7;
      // Whole words only, so that a segment without its padding is refused too.
      length += in.readNBytes(buffer, length, (READ_BYTES - length) & -Long.BYTES) & -Long.BYTES;
    }
  }

  long read(int bits) {
    if (bits > BitOutput.MOST_BITS_AT_ONCE) {
      if (bits > Long.SIZE) {
        throw new WireException("a segment holds a number of " + bits + " bits");
      }
      return read(Integer.SIZE) | read(bits - Integer.SIZE) << Integer.SIZE;
    }
    long value = Bytes.getLong(buffer, positionBits >>> 3) >>> (positionBits & 7);
    positionBits += bits;
    return value & ((1L << bits) - 1);
  }

  boolean readFlag() {
    return read(1) != 0;
  }

  long readSized() {
    return read((int) read(7));
  }
}
