package tessera.formats.records;

import java.nio.ByteBuffer;
import java.util.Arrays;
import tessera.internal.ByteSink;
import tessera.internal.Varints;
import tessera.protocol.encoding.Bytes;

/**
 * Parquet's {@code DELTA_BINARY_PACKED} and {@code DELTA_BYTE_ARRAY}, a page at a time. For one
 * thread.
 */
public final class DeltaPacking {
  private static final int BLOCK = 128;
  private static final int MINIBLOCK = 32;

  private final long[] deltas = new long[BLOCK];

  /**
   * Writes the first few values.
   *
   * @param bits 32 or 64: the width in which differences wrap around
   */
  public void write(long[] values, int count, int bits, ByteSink out) {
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

  /** Writes front-coded texts: what each shares with the one before, and the rests. */
  public void writeTexts(
      long[] sharedLengths, long[] restLengths, int count, ByteSink rests, ByteSink out) {
    write(sharedLengths, count, Integer.SIZE, out);
    write(restLengths, count, Integer.SIZE, out);
    out.write(rests.array(), 0, rests.length());
  }

  /**
   * Reads what {@link #write} made of 32 bits. The buffer is a whole array, with a word to spare.
   */
  public static int[] readInts(ByteBuffer in) {
    if (Varints.read(in) != BLOCK || Varints.read(in) != BLOCK / MINIBLOCK) {
      throw new IllegalArgumentException("the integers were packed by another writer");
    }
    int[] values = new int[(int) Varints.read(in)];
    Arrays.fill(values, 0, Math.min(1, values.length), (int) Varints.unzigzag(Varints.read(in)));
    for (int next = 1; next < values.length; ) {
      int least = (int) Varints.unzigzag(Varints.read(in));
      int widths = in.position();
      int at = widths + BLOCK / MINIBLOCK;
      for (int miniblock = 0; miniblock < BLOCK / MINIBLOCK && next < values.length; miniblock++) {
        int width = in.get(widths + miniblock);
        unpack(in.array(), at, width, least, values, next);
        next += MINIBLOCK;
        at += MINIBLOCK / Byte.SIZE * width;
      }
      in.position(at);
    }
    return values;
  }

  private static void unpack(byte[] packed, int at, int width, int least, int[] values, int from) {
    long mask = (1L << width) - 1;
    int value = values[from - 1];
    int end = Math.min(values.length, from + MINIBLOCK);
    for (int i = from, bit = 0; i < end; i++, bit += width) {
      value += least + (int) (Bytes.getLong(packed, at + (bit >>> 3)) >>> (bit & 7) & mask);
      values[i] = value;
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
