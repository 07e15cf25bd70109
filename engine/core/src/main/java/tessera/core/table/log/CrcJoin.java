package tessera.core.table.log;

/**
 * Finds the CRC-32C of two strings, one after the other, from that of each. It multiplies
 * polynomials over GF(2), whose lowest power is the highest bit, as zlib's crc32_combine does.
 */
final class CrcJoin {
  private static final int POLYNOMIAL = 0x82f63b78;
  private static final int ONE = 1 << 31;

  /** For each byte of a length and each value of that byte: x to the power of so many bits. */
  private static final int[][] POWERS = new int[Integer.BYTES][256];

  static {
    int step = ONE >>> Byte.SIZE;
    for (int[] powers : POWERS) {
      int power = ONE;
      for (int value = 0; value < powers.length; value++) {
        powers[value] = power;
        power = multiply(power, step);
      }
      step = power;
    }
  }

  private CrcJoin() {}

  static int join(int first, int second, int secondLength) {
    int shifted = first;
    for (int place = 0, rest = secondLength; rest != 0; place++, rest >>>= Byte.SIZE) {
      shifted = multiply(shifted, POWERS[place][rest & 0xff]);
    }
    return shifted ^ second;
  }

  private static int multiply(int one, int other) {
    int product = 0;
    for (int bits = one, term = other; bits != 0; bits <<= 1) {
      product ^= (bits >> 31) & term;
      term = (term >>> 1) ^ (-(term & 1) & POLYNOMIAL);
    }
    return product;
  }
}
