package tessera.jobs.kmeans;

import java.util.Arrays;
import java.util.Optional;
import java.util.function.LongPredicate;
import tessera.api.Options;
import tessera.api.Points;

/**
 * What is near. Every search is by squared Euclidean distance, which between vectors of length 1 is
 * twice their cosine distance. So the cosine only scales points and centroids to that length.
 */
enum Metric {
  EUCLIDEAN,
  COSINE;

  /**
   * Rounding to floats moves a squared length of 1 by half as much at most. Such a vector is left
   * as it is, so centroids that were written are read back with the same bits.
   */
  private static final double UNIT_ERROR = 0x1p-22;

  static Metric from(Options options) {
    options.describe("--metric", "With cosine, vectors and centroids are compared at length 1.");
    return options.choice("--metric", "euclidean", "cosine").equals(Optional.of("cosine"))
        ? COSINE
        : EUCLIDEAN;
  }

  /** As users see it. */
  double distance(double squared) {
    return this == COSINE ? squared / 2 : squared;
  }

  /** Changes a cluster's mean into its centroid. It has none if its points' directions cancel. */
  Optional<double[]> centroid(double[] mean) {
    if (this == EUCLIDEAN) {
      return Optional.of(mean);
    }
    double length = Centroids.distance(mean, new double[mean.length]);
    Arrays.setAll(mean, i -> mean[i] / length);
    return Optional.of(mean).filter(_ -> length > 0);
  }

  /** The points as they are compared. */
  Points.View view(Points.View points) {
    if (this == EUCLIDEAN) {
      return points;
    }
    Scaler scaler = new Scaler(points.dimensions());
    return new DerivedView(points.dimensions(), points.first(), points.size()) {
      @Override
      public void forEach(LongPredicate wanted, Points.Visitor visitor) {
        points.forEach(
            wanted,
            (number, values, offset) -> visitor.visit(number, scaler.unit(values, offset), 0));
      }
    };
  }

  /** Brings vectors to length 1, with the same bits on any processor. For one thread. */
  static final class Scaler {
    private final double[] origin;
    private final double[] lanes = new double[Simd.DISTANCE_LANES];

    Scaler(int dimensions) {
      origin = new double[dimensions];
    }

    /** A copy of one that is not zero. */
    float[] unit(float[] values, int offset) {
      double squared = Simd.squaredDistance(values, offset, origin, lanes);
      double scale = Math.abs(squared - 1) <= UNIT_ERROR ? 1 : 1 / Math.sqrt(squared);
      float[] unit = Arrays.copyOfRange(values, offset, offset + origin.length);
      for (int i = 0; i < unit.length; i++) {
        unit[i] = (float) (unit[i] * scale);
      }
      return unit;
    }
  }
}
