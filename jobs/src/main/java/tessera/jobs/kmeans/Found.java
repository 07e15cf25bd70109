package tessera.jobs.kmeans;

import tessera.api.Points;

/** The nearest centroids of some consecutive points, by place and then by rank. */
final class Found {
  private final int kept;
  private long first;
  private int[] clusters = {};
  private double[] distances = {};

  Found(int kept) {
    this.kept = kept;
  }

  /** Makes room for these points, in place of any others. */
  void begin(Points.View points) {
    first = points.first();
    if (clusters.length < points.size() * kept) {
      clusters = new int[points.size() * kept];
      distances = new double[clusters.length];
    }
  }

  void add(Query point) {
    int at = (int) (point.number - first) * kept;
    System.arraycopy(point.kept, 0, clusters, at, kept);
    System.arraycopy(point.distances, 0, distances, at, kept);
  }

  /** {@link Query#NONE} if fewer were searched. */
  int cluster(int place, int rank) {
    return clusters[place * kept + rank];
  }

  double squaredDistance(int place, int rank) {
    return distances[place * kept + rank];
  }
}
