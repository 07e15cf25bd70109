package tessera.graph.build;

import java.util.Arrays;
import tessera.core.input.LocalFile;

/**
 * Sums the weights of each of a block's sources to the same bits in any order of its edges: in
 * fixed point, with 62 bits below the source's largest weight.
 */
final class OutWeights {
  private static final int HALF_BITS = 31;

  /** Weights below this are first multiplied by {@link #LIFT}, which keeps their scale finite. */
  private static final double TINY = 0x1p-990;

  private static final double LIFT = 0x1p100;

  /** A sum carries at this bit, which takes 2^31 edges. One row of a batch adds less than that. */
  private static final int CARRY_BIT = 62;

  // By slot.
  private final double[] largest;
  private final long[] upperHalves;
  private final long[] lowerHalves;
  private final int[] upperCarries;
  private final int[] lowerCarries;

  private final boolean relative;

  /** If weights are relative, the caller multiplies each by its source's {@link #factor}. */
  OutWeights(double[] largest, boolean relative) {
    this.relative = relative;
    this.largest = largest;
    upperHalves = new long[largest.length];
    lowerHalves = new long[largest.length];
    upperCarries = new int[largest.length];
    lowerCarries = new int[largest.length];
  }

  /** The power of two that brings the source's largest weight near 1, if weights are relative. */
  double factor(int slot) {
    return relative ? Math.scalb(1.0, -Math.getExponent(largest[slot])) : 1;
  }

  void add(int slot, double[] weights, int from, int to) {
    double lift = lift(slot);
    double scale = scale(slot);
    for (int edge = from; edge < to; edge++) {
      double scaled = weights[edge] * lift * scale;
      double upper = Math.floor(scaled);
      upperHalves[slot] += (long) upper;
      lowerHalves[slot] += (long) Math.rint((scaled - upper) * (1L << HALF_BITS));
    }
    carry(upperHalves, upperCarries, slot);
    carry(lowerHalves, lowerCarries, slot);
  }

  private static void carry(long[] sums, int[] carries, int slot) {
    if (sums[slot] >= 1L << CARRY_BIT) {
      carries[slot]++;
      sums[slot] -= 1L << CARRY_BIT;
    }
  }

  private static double total(long[] sums, int[] carries, int slot) {
    return Math.scalb((double) carries[slot], CARRY_BIT) + (double) sums[slot];
  }

  LocalFile.Block<double[]> write(LocalFile file) {
    double[] sums = new double[largest.length];
    Arrays.setAll(
        sums,
        slot ->
            (total(upperHalves, upperCarries, slot)
                    + total(lowerHalves, lowerCarries, slot) / (1L << HALF_BITS))
                / scale(slot)
                / lift(slot));
    return file.append(sums, 0, sums.length);
  }

  private double lift(int slot) {
    return largest[slot] * factor(slot) < TINY ? LIFT : 1;
  }

  /** The power of two that brings the largest lifted weight just under 2^31. */
  private double scale(int slot) {
    int exponent = Math.getExponent(Math.max(TINY, largest[slot] * factor(slot) * lift(slot)));
    return Double.longBitsToDouble((long) (Double.MAX_EXPONENT + HALF_BITS - 1 - exponent) << 52);
  }
}
