package tessera.graph.build;

import java.util.Arrays;
import tessera.core.step.TaskThread;
import tessera.graph.buffer.EdgeBatch;
import tessera.graph.buffer.EdgeBuffer;
import tessera.graph.ids.IdCounts;

/**
 * Sums each source's weights to the same bits in any order of its edges: in fixed point, with 62
 * bits below the source's largest weight.
 */
final class OutWeights {
  private static final int HALF_BITS = 31;

  /** Keeps the scale finite. Weights so far below it that they vanish are not normal doubles. */
  private static final int LEAST_EXPONENT = -990;

  private OutWeights() {}

  /** The sum for each of so many sources, whose cells hold their slots. */
  static double[] of(EdgeBuffer edges, IdCounts sources, int count, TaskThread thread) {
    // For each slot: the bits of its largest weight, then the upper and lower halves of its sum.
    long[] sums = new long[3 * (count + 1)];
    EdgeBatch batch = new EdgeBatch();
    int[] slots = new int[EdgeBatch.CAPACITY];
    for (boolean adding : new boolean[] {false, true}) {
      edges.read(
          thread,
          packed -> {
            packed.unpack(batch);
            sources.lookUp(batch.sources, batch.count, slots);
            if (adding) {
              add(sums, slots, batch.weights, batch.count);
            } else {
              keepLargest(sums, slots, batch.weights, batch.count);
            }
          });
    }
    double[] outWeights = new double[count];
    Arrays.setAll(outWeights, source -> total(sums, 3 * (source + 1)));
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
