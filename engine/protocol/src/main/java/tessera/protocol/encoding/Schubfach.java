package tessera.protocol.encoding;

import java.math.BigInteger;

/**
 * Finds the shortest decimal that reads back as a given positive, normal double, and of several the
 * closest. It is {@code digits * 10^scale}. The method is that of Raffaello Giulietti, "The
 * Schubfach way to render doubles" (2020), which the JDK uses too but offers only as strings.
 *
 * <p>The scale is chosen so that the double's rounding interval holds at least one multiple of
 * {@code 10^scale} and at most one of {@code 10^(scale+1)}. That leaves four candidates.
 */
final class Schubfach {
  private static final int FRACTION_BITS = 52;
  private static final long HIDDEN_BIT = 1L << FRACTION_BITS;

  /** Makes the exponent that of the significand's last bit. */
  private static final int BIAS = 1023 + FRACTION_BITS;

  private static final int MIN_SCALE = -324;
  private static final int MAX_SCALE = 292;

  /** For each scale, the first 128 bits of {@code 10^-scale}, rounded up. */
  private static final long[] POWERS_HIGH = new long[MAX_SCALE - MIN_SCALE + 1];

  private static final long[] POWERS_LOW = new long[POWERS_HIGH.length];

  static {
    BigInteger power = BigInteger.ONE;
    for (int n = 0; n <= -MIN_SCALE; n++, power = power.multiply(BigInteger.TEN)) {
      // Negating twice turns a shift that rounds down into one that rounds up.
      setPower(-n, power.negate().shiftLeft(128 - power.bitLength()).negate());
      if (n > 0 && n <= MAX_SCALE) {
        BigInteger inverse = BigInteger.ONE.shiftLeft(127 + power.bitLength()).divide(power);
        setPower(n, inverse.add(BigInteger.ONE));
      }
    }
  }

  private Schubfach() {}

  private static void setPower(int scale, BigInteger bits) {
    POWERS_HIGH[scale - MIN_SCALE] = bits.shiftRight(Long.SIZE).longValue();
    POWERS_LOW[scale - MIN_SCALE] = bits.longValue();
  }

  /** The floor of the decimal logarithm of the rounding interval's width, in fixed point. */
  static int scale(long bits) {
    return (exponent(bits) * 1_262_611 - (isNearerBelow(bits) ? 524_031 : 0)) >> 22;
  }

  /** Sixteen or seventeen digits, of which the last may be zeros. */
  static long digits(long bits, int scale) {
    long significand = (bits & (HIDDEN_BIT - 1)) | HIDDEN_BIT;
    int floorLog2OfPower = (-scale * 1_741_647) >> 19;
    int shift = exponent(bits) + floorLog2OfPower + 1;
    long high = POWERS_HIGH[scale - MIN_SCALE];
    long low = POWERS_LOW[scale - MIN_SCALE];

    // All in quarters of 10^scale. Ties go to an even significand, so an odd one loses its bounds.
    long open = significand & 1;
    long stepBelow = isNearerBelow(bits) ? 1 : 2;
    long lower = multiply(high, low, (4 * significand - stepBelow) << shift) + open;
    long value = multiply(high, low, (4 * significand) << shift);
    long upper = multiply(high, low, (4 * significand + 2) << shift) - open;

    // Which candidate wins is as good as random, so each test is a sign bit and not a branch.
    long floor = value >>> 2;
    long floorIsOut = (4 * floor - lower) >>> 63;
    long ceilingIsIn = (4 * floor + 3 - upper) >>> 63;
    long ceilingIsCloser = (2 - (value & 3) - (floor & 1)) >>> 63;
    long closest = floor + (floorIsOut | (ceilingIsIn & ceilingIsCloser));

    long tens = floor / 10 * 10;
    long tensIsIn = (lower - 1 - 4 * tens) >> 63;
    long nextTensIsIn = (4 * tens + 39 - upper) >> 63;
    long shorter = tens + (nextTensIsIn & 10);
    return closest + ((shorter - closest) & (tensIsIn | nextTensIsIn));
  }

  /** The top 64 of the product's 192 bits, made odd if that is not exact. */
  private static long multiply(long high, long low, long factor) {
    long carried = unsignedMultiplyHigh(low, factor);
    long product = high * factor;
    long middle = product + carried;
    long carry = ((product & carried) | ((product | carried) & ~middle)) >>> 63;
    // The power's own rounding can reach the middle word's last bit.
    long inexact = -(middle >>> 1) >>> 63;
    return (unsignedMultiplyHigh(high, factor) + carry) | inexact;
  }

  /** As the method of {@link Math}, which Java 17 lacks. */
  private static long unsignedMultiplyHigh(long one, long other) {
    return Math.multiplyHigh(one, other) + (one >> 63 & other) + (other >> 63 & one);
  }

  private static int exponent(long bits) {
    return (int) (bits >>> FRACTION_BITS) - BIAS;
  }

  /** Below a power of two, doubles lie twice as close, unless they are subnormal there. */
  private static boolean isNearerBelow(long bits) {
    return (bits & (HIDDEN_BIT - 1)) == 0 && bits > HIDDEN_BIT;
  }
}
