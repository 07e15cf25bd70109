package tessera.api;

import java.math.BigDecimal;
import java.math.BigInteger;

/**
 * A sum of doubles that is rounded only when it is read, and so has the same bits in any order. It
 * needs no bound, because its fixed point spans all doubles (Kulisch's long accumulator). A round's
 * event reports an aggregate with this {@link #CODEC} as it does one of doubles.
 */
public final class ExactTotal {
  /** For {@link Tables#aggregate}, with {@link #merge}. */
  public static final Codec<ExactTotal> CODEC =
      Codec.LONGS.as(ExactTotal::new, total -> total.limbs);

  private static final int FRACTION_BITS = 52;
  private static final int LIMB_BITS = 32;
  private static final long IN_LIMB = (1L << LIMB_BITS) - 1;

  /** For a double's 2,098 places, and the carries of 2^64 terms. */
  private static final int LIMBS = 68;

  private static final BigDecimal UNIT = new BigDecimal(Double.MIN_VALUE);

  /** The least significant first, each under 2^32. */
  private final long[] limbs;

  /** Zero. */
  public ExactTotal() {
    this(new long[LIMBS]);
  }

  private ExactTotal(long[] limbs) {
    this.limbs = limbs;
  }

  /** Adds a finite number that is not negative. */
  public void add(double term) {
    if (!(term >= 0 && term <= Double.MAX_VALUE)) {
      throw new IllegalArgumentException("an exact total cannot take " + term);
    }
    long bits = Double.doubleToRawLongBits(Math.abs(term));
    // A subnormal number has the place of the least normal one, but no leading bit.
    int place = Math.max(0, (int) (bits >>> FRACTION_BITS) - 1);
    long significand = bits - ((long) place << FRACTION_BITS);
    addAt(place / LIMB_BITS, (significand & IN_LIMB) << (place % LIMB_BITS));
    addAt(place / LIMB_BITS + 1, (significand >>> LIMB_BITS) << (place % LIMB_BITS));
  }

  /** Adds the other to this one, and returns this. */
  public ExactTotal merge(ExactTotal other) {
    for (int limb = 0; limb < LIMBS; limb++) {
      addAt(limb, other.limbs[limb]);
    }
    return this;
  }

  /** The double that is nearest to the sum. */
  public double value() {
    BigInteger units = BigInteger.ZERO;
    for (int limb = LIMBS - 1; limb >= 0; limb--) {
      units = units.shiftLeft(LIMB_BITS).add(BigInteger.valueOf(limbs[limb]));
    }
    return new BigDecimal(units).multiply(UNIT).doubleValue();
  }

  private void addAt(int first, long amount) {
    long carry = amount;
    for (int limb = first; carry != 0; limb++) {
      carry += limbs[limb];
      limbs[limb] = carry & IN_LIMB;
      carry >>>= LIMB_BITS;
    }
  }
}
