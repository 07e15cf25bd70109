package tessera.api.encoding;

import java.io.DataOutput;
import java.io.IOException;

/** Variable-length integers, as in Protocol Buffers: seven bits a byte, the lowest first. */
public final class Varints {
  private Varints() {}

  /** Maps numbers near zero, of either sign, to small unsigned ones. */
  public static long zigzag(long value) {
    return (value << 1) ^ (value >> 63);
  }

  public static long unzigzag(long bits) {
    return (bits >>> 1) ^ -(bits & 1);
  }

  /** Writes the bits as an unsigned number. */
  public static void write(long bits, DataOutput out) throws IOException {
    long rest = bits;
    for (; (rest & ~0x7fL) != 0; rest >>>= 7) {
      out.writeByte((int) rest | 0x80);
    }
    out.writeByte((int) rest);
  }
}
