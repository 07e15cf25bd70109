package tessera.graph.links.bundle;

import java.util.Arrays;
import tessera.engine.step.Lane;
import tessera.graph.links.ids.IdCounts;
import tessera.graph.links.packed.Pile;
import tessera.graph.links.packed.Run;

/**
 * Sums each source's weights to the same bits in any order of its links: in fixed point, with 62
 * bits below the source's largest weight.
 */
final class OutWeights {
  private static final int HALF_BITS = 31;

  /** Keeps the scale finite. Weights so far below it that they vanish are not normal doubles. */
  private static final int LEAST_EXPONENT = -990;

  private OutWeights() {}

  /** The sum for each of the slots, which the counts hold. */
  static double[] of(Pile links, IdCounts counts, int[] slots, Lane lane) {
    // For each slot: the bits of its largest weight, then the upper and lower halves of its sum.
    long[] sums = new long[Math.multiplyExact(3, slots.length)];
    long[] sources = new long[Run.MAX_LINKS];
    long[] weights = new long[Run.MAX_LINKS];
    int[] slotOf = new int[Run.MAX_LINKS];
    for (boolean adding : new boolean[] {false, true}) {
      links.read(
          lane,
          run -> {
            run.unpack(Run.SOURCE, sources);
            run.unpack(Run.WEIGHT, weights);
            counts.lookUp(sources, run.count(), slotOf);
            if (adding) {
              add(sums, slotOf, weights, run.count());
            } else {
              keepLargest(sums, slotOf, weights, run.count());
            }
          });
    }
    double[] outWeights = new double[slots.length];
    Arrays.setAll(outWeights, source -> total(sums, 3 * slots[source]));
    return outWeights;
  }

  /** Weights are not negative, so their bits have their order. */
  private static void keepLargest(long[] sums, int[] slots, long[] weights, int count) {
    for (int i = 0; i < count; i++) {
      sums[3 * slots[i]] = Math.max(sums[3 * slots[i]], weights[i]);
    }
  }

  private static void add(long[] sums, int[] slots, long[] weights, int count) {
    for (int i = 0; i < count; i++) {
      int at = 3 * slots[i];
      double scaled = Double.longBitsToDouble(weights[i]) * scale(sums[at]);
      double upper = Math.floor(scaled);
      sums[at + 1] += (long) upper;
      sums[at + 2] += (long) Math.rint((scaled - upper) * (1L << HALF_BITS));
    }
  }

  private static double total(long[] sums, int at) {
    return (sums[at + 1] + (double) sums[at + 2] / (1L << HALF_BITS)) / scale(sums[at]);
  }

  /** The power of two that brings the largest weight just under 2^31. */
  private static double scale(long largestBits) {
    int exponent = Math.max(LEAST_EXPONENT, Math.getExponent(Double.longBitsToDouble(largestBits)));
    return Double.longBitsToDouble((long) (Double.MAX_EXPONENT + HALF_BITS - 1 - exponent) << 52);
  }
}
