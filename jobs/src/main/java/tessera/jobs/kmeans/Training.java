package tessera.jobs.kmeans;

import tessera.api.Controller;
import tessera.api.Partition;
import tessera.api.Points;

/**
 * The points that centroids are trained on, and how they are compared.
 *
 * @param points all are trained on, or if they are streamed, their sample
 * @param probes or {@link Nearest#EXACT}
 */
record Training(Points points, Metric metric, int probes) {
  boolean isSampled() {
    return points.use().streamed().isPresent();
  }

  Points.View of(Partition partition) {
    return metric.view(partition.of(points));
  }

  long count(Controller controller) {
    return points.held(points.count(controller)).size();
  }

  /** About what share of the centroids a point is multiplied by. */
  double searchedShare(int clusters) {
    return Math.min(1, (probes + 1.0) / Groups.countFor(clusters));
  }
}
