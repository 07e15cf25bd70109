package tessera.jobs.kmeans;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The exact sum of each cluster's points. The totals hold, for each cluster, its limbs one after
 * another and then its count. They are integers, so they merge to the same bits in any order.
 */
final class ClusterSums {
  /**
   * 32 MiB, which a message holds. Only data that needs four limbs or more can have more totals.
   */
  static final int SLICE_LENGTH = 1 << 22;

  private final int dimensions;
  private final int stride;
  private final long[] totals;

  /** For each limb and dimension, the double whose last bit is worth that limb's unit. */
  private final double[] anchors;

  ClusterSums(Scale scale, int clusters) {
    dimensions = scale.dimensions();
    anchors = new double[scale.limbs() * dimensions];
    Arrays.setAll(
        anchors, at -> Math.scalb(0x1.8p52, scale.unit(at / dimensions, at % dimensions)));
    stride = anchors.length + 1;
    totals = new long[clusters * stride];
  }

  /** A sign of -1 undoes an addition to the last bit, so only points that move cost anything. */
  void add(float[] values, int offset, int cluster, int sign) {
    Simd.addExactly(values, offset, dimensions, sign, anchors, totals, cluster * stride);
    totals[cluster * stride + anchors.length] += sign;
  }

  long[] totals() {
    return totals.clone();
  }

  /** The totals from an index on, as many as one aggregate takes. */
  long[] slice(int from) {
    return Arrays.copyOfRange(totals, from, Math.min(totals.length, from + SLICE_LENGTH));
  }

  /** How many totals there are. */
  static int length(Scale scale, int clusters) {
    return clusters * (scale.limbs() * scale.dimensions() + 1);
  }

  static long[] merge(long[] totals, long[] others) {
    for (int i = 0; i < totals.length; i++) {
      totals[i] += others[i];
    }
    return totals;
  }

  /** Each cluster's mean, or its previous centroid if it is empty. */
  static Centroids means(Scale scale, long[] totals, Centroids previous) {
    int dimensions = scale.dimensions();
    int limbs = scale.limbs();
    int bits = scale.limbBits();
    int stride = limbs * dimensions + 1;
    double[] units = new double[limbs * dimensions];
    Arrays.setAll(units, at -> Math.scalb(1.0, scale.unit(at / dimensions, at % dimensions)));
    List<double[]> means = new ArrayList<>();
    for (int cluster = 0; cluster < previous.count(); cluster++) {
      long count = totals[cluster * stride + units.length];
      double[] mean = previous.get(cluster).clone();
      for (int i = 0; i < dimensions && count > 0; i++) {
        // Carrying leaves each limb under half a unit of the next, so that they cannot cancel.
        double sum = 0;
        long carry = 0;
        for (int at = (limbs - 1) * dimensions + i; at >= 0; at -= dimensions) {
          long limb = totals[cluster * stride + at] + carry;
          carry = at < dimensions ? 0 : (limb + (1L << (bits - 1))) >> bits;
          sum += (double) (limb - (carry << bits)) * units[at];
        }
        mean[i] = sum / (double) count;
      }
      means.add(mean);
    }
    return new Centroids(means);
  }
}
