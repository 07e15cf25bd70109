package tessera.formats.generate;

import tessera.api.Partitioner;

/** Random bits that can be drawn in any order: SplitMix64, addressed by the number of the draw. */
record CounterRandom(long key) {
  private static final long GOLDEN_GAMMA = 0x9e3779b97f4a7c15L;

  /** An independent stream for one purpose. */
  CounterRandom fork(long purpose) {
    return new CounterRandom(Partitioner.mix(roll(purpose)));
  }

  /** Sixty-four bits. No two draws give the same ones. */
  long roll(long draw) {
    return Partitioner.mix(key + draw * GOLDEN_GAMMA);
  }

  /** A number from 0 up to 1, from the high bits of a draw. */
  static double fraction(long roll) {
    return (roll >>> 11) * 0x1p-53;
  }
}
