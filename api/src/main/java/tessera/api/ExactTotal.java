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
      Codec.LONGS.as(ExactTotal::new, total -> total.carry().limbs);

  private static final int FRACTION_BITS = 52;
  private static final int LIMB_BITS = 32;
  private static final long IN_LIMB = (1L << LIMB_BITS) - 1;

  /** For a double's 2,098 places, and the carries of 2^64 terms. */
  private static final int LIMBS = 68;

  private static final BigDecimal UNIT = new BigDecimal(Double.MIN_VALUE);

  /** No limb can overflow in so many terms. */
  private static final int TERMS_BETWEEN_CARRIES = 1 << 10;

  /** The least significant first. After a carry, all but the last are from 0 to 2^32 - 1. */
  private final long[] limbs;

  private int termsSinceCarry;

  /** Zero. */
  public ExactTotal() {
    this(new long[LIMBS]);
  }

  private ExactTotal(long[] limbs) {
    this.limbs = limbs;
  }

  /** Adds a finite number. */
  public void add(double term) {
    if (!Double.isFinite(term)) {
      throw new IllegalArgumentException("an exact total cannot take " + term);
    }
    long bits = Double.doubleToRawLongBits(Math.abs(term));
    // A subnormal number has the place of the least normal one, but no leading bit.
    int place = Math.max(0, (int) (bits >>> FRACTION_BITS) - 1);
    long significand = bits - ((long) place << FRACTION_BITS);
    long sign = Double.doubleToRawLongBits(term) >> (Long.SIZE - 1);
    long signed = (significand ^ sign) - sign;
    int shift = place % LIMB_BITS;
    limbs[place / LIMB_BITS] += (signed << shift) & IN_LIMB;
    limbs[place / LIMB_BITS + 1] += signed >> (LIMB_BITS - shift);
    if (++termsSinceCarry == TERMS_BETWEEN_CARRIES) {
      carry();
    }
  }

  /** Adds the other to this one, and returns this. */
  public ExactTotal merge(ExactTotal other) {
    carry();
    for (int limb = 0; limb < LIMBS; limb++) {
      limbs[limb] += other.limbs[limb];
    }
    return carry();
  }

  /** The double that is nearest to the sum. */
  public double value() {
    BigInteger units = BigInteger.ZERO;
    for (int limb = LIMBS - 1; limb >= 0; limb--) {
      units = units.shiftLeft(LIMB_BITS).add(BigInteger.valueOf(limbs[limb]));
    }
    return new BigDecimal(units).multiply(UNIT).doubleValue();
  }

  private ExactTotal carry() {
    for (int limb = 0; limb < LIMBS - 1; limb++) {
      limbs[limb + 1] += limbs[limb] >> LIMB_BITS;
      limbs[limb] &= IN_LIMB;
    }
    termsSinceCarry = 0;
    return this;
  }
}
