package tessera.core.table.mail;

import java.util.Arrays;

/** What is known of the values in each column of some messages. */
final class ColumnBounds {
  // With their signs flipped, so that they compare as unsigned numbers.
  private final long[] least;
  private final long[] most;

  /** All values have the same bits below the lowest that is set here. */
  private final long[] varying;

  ColumnBounds(int stride) {
    least = new long[stride];
    most = new long[stride];
    varying = new long[stride];
    Arrays.fill(least, Long.MAX_VALUE);
    Arrays.fill(most, Long.MIN_VALUE);
  }

  /** Adds values between two signed bounds, which differ by multiples of 2 to the shift. */
  void add(int column, long low, long high, int shift) {
    boolean isFirst = least[column] > most[column];
    varying[column] |= (isFirst ? 0 : low - least(column)) | (low == high ? 0 : 1L << shift);
    boolean wraps = (low ^ high) < 0;
    varying[column] |= wraps ? 1 : 0;
    least[column] = Math.min(least[column], (wraps ? 0 : low) ^ Long.MIN_VALUE);
    most[column] = Math.max(most[column], (wraps ? -1 : high) ^ Long.MIN_VALUE);
  }

  long least(int column) {
    return least[column] ^ Long.MIN_VALUE;
  }

  int shift(int column) {
    return Long.numberOfTrailingZeros(varying[column]) % Long.SIZE;
  }

  /** How many a value needs, less the least and shifted. */
  int bits(int column) {
    return Long.SIZE - Long.numberOfLeadingZeros((most[column] - least[column]) >>> shift(column));
  }
}
