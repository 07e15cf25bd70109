package tessera.graph.formula;

/**
 * The binary places from 2^{@code unit} up to, but without, 2^{@code top}. Messages are summed a
 * limb at a time, from the most significant, until none has any bits left (the extraction of Rump,
 * Ogita and Oishi). Within a limb they are integers, whose sum is exact in any order.
 */
record Limb(int top, int unit) {
  private static final int FRACTION_BITS = Double.PRECISION - 1;

  /** One less than a long has, since a magnitude is rounded. */
  private static final int SUM_BITS = 62;

  /** The first limb of messages whose absolute values add up to so much. */
  static Limb first(double magnitude) {
    return under(Double.MAX_EXPONENT + 1, magnitude);
  }

  /** The next, given at least the sum of the absolute values of what is {@link #left}. */
  Limb next(double magnitude) {
    return under(unit, magnitude);
  }

  private static Limb under(int top, double magnitude) {
    return new Limb(
        top,
        Math.max(Math.getExponent(magnitude) + 1 - SUM_BITS, Double.MIN_EXPONENT - FRACTION_BITS));
  }

  /** The part of a message that lies in this limb. */
  long unitsOf(double message) {
    return (long) Math.scalb(below(top, message), -unit);
  }

  /** The part that is left for later limbs. */
  double left(double message) {
    return below(unit, message);
  }

  double valueOf(long units) {
    return Math.scalb((double) units, unit);
  }

  /** Exactly {@code value % 2^place}. */
  private static double below(int place, double value) {
    int bits = place - (Math.max(Math.getExponent(value), Double.MIN_EXPONENT) - FRACTION_BITS);
    if (bits > FRACTION_BITS) {
      return value;
    }
    return value
        - Double.longBitsToDouble(Double.doubleToRawLongBits(value) & (-1L << Math.max(bits, 0)));
  }
}
