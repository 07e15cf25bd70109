package tessera.graph.exchange;

import tessera.graph.ids.Bits;

/**
 * Lossless coding of sums as differences from the sums that the same keys had when last sent. An
 * iteration that converges then needs fewer bits in {@link BitPacking}.
 *
 * <p>Sender and receiver each keep a <em>history</em>, with a 16-bit floating-point approximation
 * of every key's last value: its 10 leading bits, and how far they are shifted. Both start with
 * zeros and update it in the same way, so they agree as long as every message is decoded exactly
 * once. A history does not outlive its epoch.
 */
public final class PredictiveCoding {
  private static final int SHIFT_BITS = 6;
  private static final int SHIFT_MASK = (1 << SHIFT_BITS) - 1;
  private static final int LEADING_BITS = Character.SIZE - SHIFT_BITS;
  private static final int SAMPLE_STRIDE = 32;

  private PredictiveCoding() {}

  /** Whether, by a sample, differences would be shorter than the values themselves. */
  public static boolean savesBits(long[] values, int from, char[] history) {
    int saved = 0;
    for (int i = 0; i < history.length; i += SAMPLE_STRIDE) {
      long value = values[from + i];
      saved += Bits.toHold(value) - Bits.toHold(zigzag(value - predict(history[i])));
    }
    return saved > 0;
  }

  /** Replaces as many values as the history has with differences, and updates the history. */
  public static void encode(long[] values, int from, char[] history) {
    for (int i = 0; i < history.length; i++) {
      long value = values[from + i];
      values[from + i] = zigzag(value - predict(history[i]));
      history[i] = approximate(value);
    }
  }

  /** Replaces the differences of some consecutive keys with values, and updates their history. */
  public static void decode(long[] values, int count, char[] history, int firstKey) {
    for (int i = 0; i < count; i++) {
      long value = predict(history[firstKey + i]) + (values[i] >>> 1 ^ -(values[i] & 1));
      values[i] = value;
      history[firstKey + i] = approximate(value);
    }
  }

  /** Updates the history with values that travel as they are. */
  public static void remember(long[] values, int from, int count, char[] history, int firstKey) {
    for (int i = 0; i < count; i++) {
      history[firstKey + i] = approximate(values[from + i]);
    }
  }

  /** Makes small negative numbers small positive ones. */
  private static long zigzag(long difference) {
    return difference << 1 ^ difference >> 63;
  }

  /** The shift is that of the bit after the leading ones. */
  private static char approximate(long value) {
    int shift = Bits.toHold(value >>> (LEADING_BITS + 1));
    return (char) ((int) (value >>> shift) << (SHIFT_BITS - 1) & ~SHIFT_MASK | shift);
  }

  /** The middle of the values that have this approximation. Java masks the shift by itself. */
  private static long predict(char last) {
    return (long) (last >>> (SHIFT_BITS - 1) | 1) << last;
  }
}
