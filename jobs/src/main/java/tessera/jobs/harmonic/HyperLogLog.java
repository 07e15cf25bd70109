package tessera.jobs.harmonic;

import java.util.Arrays;
import tessera.api.Partitioner;

/**
 * HyperLogLog counters (Flajolet, Fusy, Gandouet and Meunier, 2007), stored as <em>words</em> of
 * eight one-byte registers. The relative standard error is about 1.04 / sqrt(registers).
 */
final class HyperLogLog {
  private static final long HIGH_BITS = 0x8080808080808080L;

  private final int registers;
  private final double scale;

  /** The estimate by linear counting, for each number of empty registers. */
  private final double[] linearCounts;

  /** The number of registers is a power of two, and at least 16. */
  HyperLogLog(int registers) {
    this.registers = registers;
    double alpha =
        switch (registers) {
          case 16 -> 0.673;
          case 32 -> 0.697;
          case 64 -> 0.709;
          default -> 0.7213 / (1 + 1.079 / registers);
        };
    scale = alpha * registers * registers;
    linearCounts = new double[registers + 1];
    // Math.log may round differently on different machines.
    Arrays.setAll(linearCounts, empty -> registers * StrictMath.log((double) registers / empty));
  }

  int words() {
    return registers / Long.BYTES;
  }

  /** One word of the counter that holds only this id. */
  long wordOf(long id, int word) {
    long hash = Partitioner.mix(id + 0x9e3779b97f4a7c15L);
    int register = (int) hash & (registers - 1);
    long rank = Long.numberOfLeadingZeros(hash | (registers - 1)) + 1L;
    return register / Long.BYTES == word ? rank << (register % Long.BYTES * Byte.SIZE) : 0;
  }

  /** The greater of each pair of registers, all eight at once. A register is less than 128. */
  static long union(long one, long other) {
    long oneIsGreater = ((((one | HIGH_BITS) - other) & HIGH_BITS) >>> 7) * 0xff;
    return (one & oneIsGreater) | (other & ~oneIsGreater);
  }

  /** About how many distinct ids a counter holds. */
  double estimate(long[] words) {
    double sum = 0;
    int empty = 0;
    for (long word : words) {
      for (int shift = 0; shift < Long.SIZE; shift += Byte.SIZE) {
        long rank = (word >>> shift) & 0xff;
        sum += Double.longBitsToDouble((Double.MAX_EXPONENT - rank) << 52); // 2 to the -rank.
        empty += rank == 0 ? 1 : 0;
      }
    }
    double raw = scale / sum;
    return raw <= 2.5 * registers && empty > 0 ? linearCounts[empty] : raw;
  }
}
