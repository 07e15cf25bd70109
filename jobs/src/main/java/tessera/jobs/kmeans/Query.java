package tessera.jobs.kmeans;

import java.util.Arrays;

/** A point, and the few nearest centroids that it has been offered: by distance, and then index. */
sealed class Query permits NearPairs.Within {
  static final int NONE = -1;

  long number;
  float[] values = {};
  int offset;

  /** No centroid that was searched and not kept is at a lesser squared distance. */
  double others;

  final int[] kept;
  final double[] distances;

  Query(int count) {
    kept = new int[count];
    distances = new double[count];
  }

  void reset(long number, float[] values, int offset) {
    this.number = number;
    this.values = values;
    this.offset = offset;
    others = Double.POSITIVE_INFINITY;
    Arrays.fill(kept, NONE);
    Arrays.fill(distances, Double.POSITIVE_INFINITY);
  }

  int nearest() {
    return kept[0];
  }

  /** The squared distance of the last that it keeps. */
  double distance() {
    return distances[distances.length - 1];
  }

  /** Whether the distance of a centroid that the floors leave could tell it anything. */
  boolean wants(int index) {
    return index != nearest();
  }

  void offer(int index, double distance) {
    ruleOut(Math.max(distance, distance()));
    for (int at = kept.length - 1;
        at >= 0 && (distance < distances[at] || (distance == distances[at] && index < kept[at]));
        at--) {
      if (at + 1 < kept.length) {
        kept[at + 1] = kept[at];
        distances[at + 1] = distances[at];
      }
      kept[at] = index;
      distances[at] = distance;
    }
  }

  void ruleOut(double floor) {
    others = Math.min(others, floor);
  }
}
