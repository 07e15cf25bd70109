package tessera.graph.exchange;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import tessera.graph.ids.Bits;

/**
 * Lossless coding of sums as differences from the sums that the same keys had when last sent. An
 * iteration that converges then sends fewer bits in each round.
 *
 * <p>Sender and receiver each keep a <em>history</em>, with a 16-bit floating-point approximation
 * of every key's last value: its 11 leading bits, and the number of bits after those, its
 * <em>exponent</em>. Both start with zeros and update it in the same way, so they agree as long as
 * every message is decoded exactly once. A history does not outlive its epoch.
 *
 * <p>A large sum changes by more than a small one, so each difference takes its key's exponent in
 * bits, plus a number of extra bits that is written once for eight values.
 */
public final class PredictiveCoding {
  /** What {@link #pack} returns if {@link BitPacking} should be used instead. */
  public static final int NO_GAIN = -1;

  private static final int MANTISSA_BITS = 10;
  private static final int EXTRA_BITS_WIDTH = 6;

  /** A difference must fit in the 8 bytes from its first one. */
  private static final int MAX_WIDTH = 56;

  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private PredictiveCoding() {}

  /**
   * Packs as many values as the history has, into at most {@link BitPacking#maxBytes}, and updates
   * the history whatever it returns.
   *
   * @return the end, which leaves room for reading 8 bytes at a time; or {@link #NO_GAIN}
   */
  public static int pack(long[] values, int from, char[] history, byte[] bytes, int start) {
    int at = start;
    long word = 0;
    int filled = 0;
    int plainBits = 0;
    for (int first = 0; first < history.length; first += 8) {
      int end = Math.min(history.length, first + 8);
      long union = 0;
      long excess = 0;
      int maxExponent = 0;
      for (int key = first; key < end; key++) {
        int exponent = exponent(history[key]);
        union |= values[from + key];
        excess |= difference(values[from + key], history[key]) >>> exponent;
        maxExponent = Math.max(maxExponent, exponent);
      }
      int extraBits = Bits.toHold(excess);
      if (maxExponent + extraBits > MAX_WIDTH) {
        remember(values, from + first, history.length - first, history, first);
        return NO_GAIN;
      }
      plainBits += Byte.SIZE * (1 + Bits.toHold(union));
      word |= (long) extraBits << filled;
      filled += EXTRA_BITS_WIDTH;
      LONGS.set(bytes, at, word);
      for (int key = first; key < end; key++) {
        at += filled >>> 3;
        word >>>= filled & -8;
        filled &= 7;
        word |= difference(values[from + key], history[key]) << filled;
        filled += exponent(history[key]) + extraBits;
        LONGS.set(bytes, at, word);
        history[key] = approximate(values[from + key]);
      }
      at += filled >>> 3;
      word >>>= filled & -8;
      filled &= 7;
    }
    return at - start < plainBits / Byte.SIZE ? at + 1 + Long.BYTES : NO_GAIN;
  }

  /**
   * Unpacks the values of some consecutive keys, and updates their history. Positions are in bits.
   *
   * @return where the values after these begin, if the count is a multiple of eight
   */
  public static int unpack(
      byte[] bytes, int startBit, char[] history, int firstKey, long[] values, int count) {
    int bit = startBit;
    for (int first = 0; first < count; first += 8) {
      int extraBits = (int) read(bytes, bit, EXTRA_BITS_WIDTH);
      bit += EXTRA_BITS_WIDTH;
      int end = Math.min(count, first + 8);
      for (int i = first; i < end; i++) {
        char last = history[firstKey + i];
        int width = exponent(last) + extraBits;
        long zigzag = read(bytes, bit, width);
        bit += width;
        values[i] = predict(last) + (zigzag >>> 1 ^ -(zigzag & 1));
      }
    }
    remember(values, 0, count, history, firstKey);
    return bit;
  }

  /** Updates the history with values that travelled in another form. */
  public static void remember(long[] values, int from, int count, char[] history, int firstKey) {
    for (int i = 0; i < count; i++) {
      history[firstKey + i] = approximate(values[from + i]);
    }
  }

  private static long read(byte[] bytes, int bit, int width) {
    return (long) LONGS.get(bytes, bit >>> 3) >>> (bit & 7) & ~(-1L << width);
  }

  /** In zigzag form, so that small negative differences are small too. */
  private static long difference(long value, char last) {
    long difference = value - predict(last);
    return difference << 1 ^ difference >> 63;
  }

  /** A negative value is remembered as 0. The mantissa's leading bit adds 1 to the exponent. */
  private static char approximate(long value) {
    long positive = value & ~(value >> 63);
    int exponent = Bits.toHold(positive >>> (MANTISSA_BITS + 1));
    return (char) ((exponent << MANTISSA_BITS) + (positive >>> exponent));
  }

  private static int exponent(char last) {
    return Math.max(0, (last >>> MANTISSA_BITS) - 1);
  }

  /** The middle of the values that have this approximation. */
  private static long predict(char last) {
    int exponent = exponent(last);
    return (2L * (last - (exponent << MANTISSA_BITS)) + 1) << exponent >>> 1;
  }
}
