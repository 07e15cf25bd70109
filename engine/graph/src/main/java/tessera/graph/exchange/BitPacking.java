package tessera.graph.exchange;

import tessera.graph.ids.Bits;
import tessera.protocol.encoding.Bytes;

/**
 * Packs values eight at a time: a byte for the width of the widest, then that many bits of each,
 * which make that many bytes. A vertex's share of an exact sum has about half of its 64 bits.
 */
public final class BitPacking {
  /** A value must fit in the 8 bytes from its first one; wider ones are sent whole. */
  private static final int MAX_PACKED_BITS = 56;

  private BitPacking() {}

  /** The count, rounded up to a multiple of eight. {@link #unpack} writes that many values. */
  public static int padded(int count) {
    return (count + 7) & -8;
  }

  public static int maxBytes(int count) {
    return padded(count) / 8 * (1 + Long.SIZE) + Long.BYTES;
  }

  /** Returns the end, which leaves room for reading 8 bytes at a time. */
  public static int pack(long[] values, int from, int count, byte[] bytes, int start) {
    int at = start;
    int whole = from + (count & -8);
    for (int next = from; next < whole; next += 8) {
      at = packEight(values, next, bytes, at);
    }
    if (whole < from + count) {
      long[] rest = new long[8];
      System.arraycopy(values, whole, rest, 0, count & 7);
      at = packEight(rest, 0, bytes, at);
    }
    return at + Long.BYTES;
  }

  /** Returns where the values after these begin, if the count is a multiple of eight. */
  public static int unpack(byte[] bytes, int start, long[] values, int count) {
    int at = start;
    for (int from = 0; from < count; from += 8) {
      int bits = bytes[at++];
      long mask = Bits.mask(bits);
      for (int i = 0; i < 8; i++) {
        values[from + i] =
            (Bytes.getLong(bytes, at + ((i * bits) >>> 3)) >>> (i * bits & 7)) & mask;
      }
      at += bits;
    }
    return at;
  }

  /** For what was packed at this position. */
  public static Decoder decoder(byte[] bytes, int start) {
    int[] position = {start};
    return (values, count) -> position[0] = unpack(bytes, position[0], values, count);
  }

  private static int packEight(long[] values, int from, byte[] bytes, int start) {
    long union = 0;
    for (int i = 0; i < 8; i++) {
      union |= values[from + i];
    }
    int bits = Bits.toHold(union) > MAX_PACKED_BITS ? Long.SIZE : Bits.toHold(union);
    bytes[start] = (byte) bits;
    long carried = 0;
    for (int i = 0; i < 8; i++) {
      int used = i * bits & 7;
      long word = carried | values[from + i] << used;
      Bytes.putLong(bytes, start + 1 + ((i * bits) >>> 3), word);
      carried = bits == Long.SIZE ? 0 : word >>> ((used + bits) & -8);
    }
    return start + 1 + bits;
  }
}
