package tessera.engine.table.dense;

import java.io.IOException;
import java.io.OutputStream;
import tessera.engine.table.primitive.Bytes;

/** Writes numbers of any width to a stream, low bits first, in whole 64-bit words. */
final class BitOutput {
  private final OutputStream out;
  private final byte[] buffer;
  private int length;
  private long word;
  private int filled;

  /** Allocates for about this many words, as most segments are tiny. */
  BitOutput(OutputStream out, long expectedWords) {
    this.out = out;
    buffer = new byte[Math.clamp(expectedWords, 8, 4096) * Long.BYTES];
  }

  /** Writes 0 to 64 bits. The value has none set above them. */
  void write(long value, int bits) throws IOException {
    word |= value << filled;
    int total = filled + bits;
    if (total >= Long.SIZE) {
      Bytes.putLong(buffer, length, word);
      word = value >>> 1 >>> (63 - filled);
      length += Long.BYTES;
      if (length == buffer.length) {
        drain();
      }
    }
    filled = total & 63;
  }

  void writeFlag(boolean flag) throws IOException {
    write(flag ? 1 : 0, 1);
  }

  /** Writes an unsigned number after its own width. */
  void writeSized(long value) throws IOException {
    int bits = Long.SIZE - Long.numberOfLeadingZeros(value);
    write(bits, 7);
    write(value, bits);
  }

  void finish() throws IOException {
    write(0, -filled & 63);
    drain();
  }

  private void drain() throws IOException {
    out.write(buffer, 0, length);
    length = 0;
  }
}
