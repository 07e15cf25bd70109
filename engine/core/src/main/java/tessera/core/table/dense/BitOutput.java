package tessera.core.table.dense;

import java.io.IOException;
import java.io.OutputStream;
import tessera.protocol.encoding.Bytes;

/**
 * Writes numbers of any width to a buffer, low bits first, in whole 64-bit words. Each write stores
 * eight bytes and advances by those that it filled, so no branch depends on the widths.
 */
final class BitOutput {
  /** The most bits that fit one store, beside the seven that may be left over from the last. */
  static final int MOST_BITS_AT_ONCE = 56;

  /** The most that is written between two calls of {@link #hasRoom}, and a store besides. */
  static final int BLOCK_BYTES = 640;

  private final byte[] buffer;
  private long drained;
  private int length;
  private long word;
  private int filled;

  /** Allocates for about this many words, as most segments are tiny. */
  BitOutput(long expectedWords) {
    buffer = new byte[Math.clamp(expectedWords, 8, 4096) * Long.BYTES + 2 * BLOCK_BYTES];
  }

  /** Whether another block fits. If not, the buffer must be drained first. */
  boolean hasRoom() {
    return length <= buffer.length - BLOCK_BYTES;
  }

  /** Writes 0 to 64 bits. The value has none set above them. */
  void write(long value, int bits) {
    if (bits > MOST_BITS_AT_ONCE) {
      write(value & 0xffffffffL, Integer.SIZE);
      write(value >>> Integer.SIZE, bits - Integer.SIZE);
      return;
    }
    word |= value << filled;
    filled += bits;
    Bytes.putLong(buffer, length, word);
    length += filled >>> 3;
    word >>>= filled & ~7;
    filled &= 7;
  }

  /**
   * Writes each positive {@code value >> shift} as its length, less the shortest, and then all but
   * its highest bit. The two must fit {@link #MOST_BITS_AT_ONCE}.
   */
  void writeWithLengths(long[] values, int count, int shift, int shortest, int lengthBits) {
    byte[] bytes = buffer;
    int at = length;
    long pending = word;
    int pendingBits = filled;
    for (int i = 0; i < count; i++) {
      long value = values[i] >> shift;
      int bits = 63 - Long.numberOfLeadingZeros(value);
      pending |= ((value ^ 1L << bits) << lengthBits | (bits - shortest)) << pendingBits;
      pendingBits += lengthBits + bits;
      Bytes.putLong(bytes, at, pending);
      at += pendingBits >>> 3;
      pending >>>= pendingBits & ~7;
      pendingBits &= 7;
    }
    length = at;
    word = pending;
    filled = pendingBits;
  }

  void writeFlag(boolean flag) {
    write(flag ? 1 : 0, 1);
  }

  /** Writes an unsigned number after its own width. */
  void writeSized(long value) {
    int bits = Long.SIZE - Long.numberOfLeadingZeros(value);
    write(bits, 7);
    write(value, bits);
  }

  /** Fills the last word. It needs the room of a block. */
  void finish() {
    write(0, (int) -(Byte.SIZE * (drained + length) + filled) & 63);
  }

  /** Returns how many bytes have been drained in all. */
  long drainTo(OutputStream out) throws IOException {
    out.write(buffer, 0, length);
    drained += length;
    length = 0;
    return drained;
  }
}
