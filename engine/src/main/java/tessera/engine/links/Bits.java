package tessera.engine.links;

/** Arithmetic on widths. */
final class Bits {
  private Bits() {}

  /** How many bits the unsigned number takes: none for 0. */
  static int toHold(long value) {
    return Long.SIZE - Long.numberOfLeadingZeros(value);
  }

  /** The number whose lowest bits, from none to all 64, are set. */
  static long mask(int bits) {
    return bits == Long.SIZE ? -1 : (1L << bits) - 1;
  }
}
