package tessera.formats.generate;

import java.math.BigInteger;

/** Pages in order of popularity, which is unrelated to the order of their ids. */
final class Popularity {
  private final long pages;
  private final long stride;
  private final long offset;
  private final double range;

  Popularity(long pages, long roll) {
    this.pages = pages;
    offset = Long.remainderUnsigned(roll, pages);
    long candidate = (long) (pages * 0.6180339887498949);
    while (!BigInteger.valueOf(candidate).gcd(BigInteger.valueOf(pages)).equals(BigInteger.ONE)) {
      candidate++;
    }
    stride = candidate;
    range = StrictMath.pow(pages + 1.0, 0.1) - 1;
  }

  /** The page with this rank, from 0. */
  long page(long rank) {
    // The product overflows, but the quotient from doubles is nearly right and the wrap cancels.
    long quotient = (long) ((double) rank * stride / pages);
    return Math.floorMod(rank * stride - quotient * pages + offset, pages);
  }

  /** Draws by Zipf's law with exponent 0.9, which gives in-degrees the web's exponent of 2.1. */
  long draw(double fraction) {
    double root = 1 + fraction * range;
    double square = root * root;
    double eighth = square * square * (square * square);
    return page((long) (eighth * square) - 1);
  }
}
