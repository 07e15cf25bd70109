package tessera.graph.exchange;

import tessera.graph.ids.Bits;
import tessera.protocol.encoding.Bytes;

/**
 * Lossless coding of sums as differences from the sums that the same keys had when last sent. An
 * iteration that converges then needs fewer bits than in {@link BitPacking}.
 *
 * <p>Sender and receiver each keep a <em>history</em>, with a 16-bit floating-point approximation
 * of every key's last value: its 11 leading bits, and an exponent that counts the bits below them.
 * Both start with zeros and update it in the same way, so they agree as long as every message is
 * decoded exactly once. A history does not outlive its epoch.
 *
 * <p>A large sum changes by more than a small one, so each difference has a width of its own: its
 * key's exponent, plus some <em>extra bits</em>. Eight differences share that number, which is
 * written before them. The last few values of a message are written whole. Positions in a message
 * count bits.
 */
public final class PredictiveCoding {
  private static final int MANTISSA_BITS = 10;
  private static final int GROUP = 8;
  private static final int HEADER_BITS = 6;

  /** A difference must fit in the 8 bytes from its first one. */
  private static final int MAX_WIDTH = 56;

  /** In place of the extra bits, for a group of values that are written whole. */
  private static final int WHOLE = (1 << HEADER_BITS) - 1;

  private static final int SAMPLE_STRIDE = 32 * GROUP;

  private PredictiveCoding() {}

  /** Whether, by a sample, differences would be shorter than the values themselves. */
  public static boolean savesBits(long[] values, int from, char[] history) {
    int saved = 0;
    for (int first = 0; first < history.length; first += SAMPLE_STRIDE) {
      int count = Math.min(GROUP, history.length - first);
      long union = 0;
      long excess = 0;
      for (int key = first; key < first + count; key++) {
        int exponent = exponent(history[key]);
        union |= values[from + key];
        excess |= zigzag(values[from + key] - predict(history[key], exponent)) >>> exponent;
        saved -= exponent;
      }
      saved += count * (Bits.toHold(union) - Bits.toHold(excess));
    }
    return saved > 0;
  }

  /**
   * Packs as many values as the history has, into at most {@link BitPacking#maxBytes}. The caller
   * must then {@link #remember} them.
   *
   * @return the end in bytes, which leaves room for reading 8 bytes at a time
   */
  public static int pack(long[] values, int from, char[] history, byte[] bytes, int start) {
    long[] differences = new long[GROUP];
    int[] exponents = new int[GROUP];
    int bit = start * Byte.SIZE;
    int whole = history.length & -GROUP;
    for (int key = 0; key < whole; key += GROUP) {
      bit = packGroup(values, from + key, history, key, differences, exponents, bytes, bit);
    }
    bit = packWhole(values, from + whole, history.length - whole, bytes, bit);
    return Math.ceilDiv(bit, Byte.SIZE) + Long.BYTES;
  }

  /**
   * Unpacks the values of some consecutive keys. The caller must then {@link #remember} them.
   *
   * @param count a multiple of eight, or all that are left
   * @return the position of the next values
   */
  public static int unpack(
      byte[] bytes, int start, char[] history, int firstKey, long[] values, int count) {
    int bit = start;
    int whole = count & -GROUP;
    for (int at = 0; at < whole; at += GROUP) {
      bit = unpackGroup(bytes, bit, history, firstKey + at, values, at);
    }
    bit = unpackWhole(bytes, bit, values, whole, count - whole);
    return bit;
  }

  /** Enters the values of some consecutive keys in the history. */
  public static void remember(long[] values, int from, int count, char[] history, int firstKey) {
    for (int i = 0; i < count; i++) {
      history[firstKey + i] = approximate(values[from + i]);
    }
  }

  private static int packGroup(
      long[] values,
      int from,
      char[] history,
      int firstKey,
      long[] differences,
      int[] exponents,
      byte[] bytes,
      int start) {
    long excess = 0;
    int maxExponent = 0;
    for (int i = 0; i < GROUP; i++) {
      char last = history[firstKey + i];
      int exponent = exponent(last);
      long difference = zigzag(values[from + i] - predict(last, exponent));
      differences[i] = difference;
      exponents[i] = exponent;
      excess |= difference >>> exponent;
      maxExponent = Math.max(maxExponent, exponent);
    }
    int extraBits = Bits.toHold(excess);
    if (maxExponent + extraBits > MAX_WIDTH) {
      return packWhole(values, from, GROUP, bytes, write(WHOLE, HEADER_BITS, bytes, start));
    }
    int at = start >>> 3;
    int filled = start & 7;
    long word = bytes[at] & ~(-1L << filled) | (long) extraBits << filled;
    filled += HEADER_BITS;
    Bytes.putLong(bytes, at, word);
    for (int i = 0; i < GROUP; i++) {
      at += filled >>> 3;
      word >>>= filled & -8;
      filled &= 7;
      word |= differences[i] << filled;
      filled += exponents[i] + extraBits;
      Bytes.putLong(bytes, at, word);
    }
    return at * Byte.SIZE + filled;
  }

  private static int unpackGroup(
      byte[] bytes, int start, char[] history, int firstKey, long[] values, int from) {
    int extraBits = (int) read(bytes, start, HEADER_BITS);
    int bit = start + HEADER_BITS;
    if (extraBits == WHOLE) {
      return unpackWhole(bytes, bit, values, from, GROUP);
    }
    for (int i = 0; i < GROUP; i++) {
      char last = history[firstKey + i];
      int exponent = exponent(last);
      long difference = read(bytes, bit, exponent + extraBits);
      bit += exponent + extraBits;
      values[from + i] = predict(last, exponent) + (difference >>> 1 ^ -(difference & 1));
    }
    return bit;
  }

  private static int packWhole(long[] values, int from, int count, byte[] bytes, int start) {
    int bit = start;
    for (int i = from; i < from + count; i++) {
      bit = write(values[i] & 0xffffffffL, Integer.SIZE, bytes, bit);
      bit = write(values[i] >>> Integer.SIZE, Integer.SIZE, bytes, bit);
    }
    return bit;
  }

  private static int unpackWhole(byte[] bytes, int start, long[] values, int from, int count) {
    int bit = start;
    for (int i = from; i < from + count; i++, bit += Long.SIZE) {
      long high = read(bytes, bit + Integer.SIZE, Integer.SIZE);
      values[i] = read(bytes, bit, Integer.SIZE) | high << Integer.SIZE;
    }
    return bit;
  }

  private static int write(long value, int width, byte[] bytes, int bit) {
    Bytes.putLong(bytes, bit >>> 3, bytes[bit >>> 3] & ~(-1L << (bit & 7)) | value << (bit & 7));
    return bit + width;
  }

  private static long read(byte[] bytes, int bit, int width) {
    return Bytes.getLong(bytes, bit >>> 3) >>> (bit & 7) & ~(-1L << width);
  }

  /** Makes small negative numbers small positive ones. */
  private static long zigzag(long difference) {
    return difference << 1 ^ difference >> 63;
  }

  /** The value is taken as unsigned. Its leading bit adds 1 to the stored exponent. */
  private static char approximate(long value) {
    int exponent = Bits.toHold(value >>> (MANTISSA_BITS + 1));
    return (char) ((exponent << MANTISSA_BITS) + (int) (value >>> exponent));
  }

  private static int exponent(char last) {
    return Math.max(0, (last >>> MANTISSA_BITS) - 1);
  }

  /** The middle of the values that have this approximation. */
  private static long predict(char last, int exponent) {
    return (long) (2 * (last - (exponent << MANTISSA_BITS)) + 1) << exponent >>> 1;
  }
}
