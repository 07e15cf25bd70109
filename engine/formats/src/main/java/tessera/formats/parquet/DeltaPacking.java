package tessera.formats.parquet;

import tessera.internal.ByteSink;
import tessera.internal.Varints;
import tessera.protocol.encoding.Bytes;

/** Parquet's {@code DELTA_BINARY_PACKED}, a page at a time. For one thread. */
final class DeltaPacking {
  private static final int BLOCK = 128;
  private static final int MINIBLOCK = 32;

  private final long[] deltas = new long[BLOCK];

  /**
   * @param bits 32 or 64: the width in which differences wrap around
   */
  void write(long[] values, int count, int bits, ByteSink out) {
    out.writeVarint(BLOCK);
    out.writeVarint(BLOCK / MINIBLOCK);
    out.writeVarint(count);
    out.writeVarint(count == 0 ? 0 : Varints.zigzag(narrow(values[0], bits)));
    for (int first = 1; first < count; first += BLOCK) {
      int size = Math.min(BLOCK, count - first);
      long least = subtract(values, first, size, bits);
      out.writeVarint(Varints.zigzag(least));
      int widths = out.length();
      out.writeInt(0);
      for (int from = 0; from < size; from += MINIBLOCK) {
        int width = pack(from, least, out);
        out.array()[widths + from / MINIBLOCK] = (byte) width;
      }
    }
  }

  /** Returns the least difference, which also fills the rest of the block. */
  private long subtract(long[] values, int first, int size, int bits) {
    long least = Long.MAX_VALUE;
    for (int i = 0; i < BLOCK; i++) {
      deltas[i] = i < size ? narrow(values[first + i] - values[first + i - 1], bits) : least;
      least = Math.min(least, deltas[i]);
    }
    return least;
  }

  /** Writes a miniblock, and returns how many bits each value takes. */
  private int pack(int from, long least, ByteSink out) {
    long any = 0;
    for (int i = from; i < from + MINIBLOCK; i++) {
      any |= deltas[i] - least;
    }
    int width = Long.SIZE - Long.numberOfLeadingZeros(any);
    int at = out.reserve(MINIBLOCK / Byte.SIZE * width + Long.BYTES);
    long word = 0;
    for (int i = from, used = 0; i < from + MINIBLOCK; i++) {
      long value = deltas[i] - least;
      word |= value << used;
      if (used + width >= Long.SIZE) {
        Bytes.putLong(out.array(), at, word);
        at += Long.BYTES;
        word = (value >>> 1) >>> (Long.SIZE - 1 - used);
      }
      used = (used + width) & (Long.SIZE - 1);
    }
    Bytes.putLong(out.array(), at, word);
    out.truncate(out.length() - Long.BYTES);
    return width;
  }

  private static long narrow(long value, int bits) {
    return (value << (Long.SIZE - bits)) >> (Long.SIZE - bits);
  }
}
