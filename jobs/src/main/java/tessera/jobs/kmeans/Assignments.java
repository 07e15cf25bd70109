package tessera.jobs.kmeans;

import org.jspecify.annotations.Nullable;
import tessera.api.Points;

/**
 * One partition's clusters, with Hamerly's bound (2010) for each point: no other centroid is nearer
 * than this. While its own centroid is nearer than the bound, a point needs no search. Starting
 * afresh, as after a recovery, costs a full search and changes no answer.
 */
final class Assignments {
  /** Far more than the rounding of a distance in doubles, or of a bound to a float. */
  private static final double MARGIN = 1e-6;

  private final int[] clusters;
  private final float[] bounds;
  private final double[] lanes = new double[Simd.DISTANCE_LANES];
  private @Nullable Centroids previous;

  Assignments(int size) {
    clusters = new int[size];
    bounds = new float[size];
  }

  int clusterOf(int place) {
    return clusters[place];
  }

  /** Assigns every point to these centroids, and shows each to the visitor in no fixed order. */
  void renew(Points.View points, Centroids centroids, Nearest.Visitor visitor) {
    long first = points.first();
    double[] closing = closingSince(previous == null ? centroids : previous, centroids);
    previous = centroids;
    Nearest search =
        new Nearest(
            centroids,
            (number, values, offset, nearest, distance, others) -> {
              clusters[(int) (number - first)] = nearest;
              bounds[(int) (number - first)] = below(Math.sqrt(others));
              visitor.visit(number, values, offset, nearest, distance);
            });
    points.forEach(
        (number, values, offset) -> {
          int place = (int) (number - first);
          int cluster = clusters[place];
          double bound = bounds[place] - closing[cluster];
          if (bound > 0) {
            double distance = Simd.squaredDistance(values, offset, centroids.get(cluster), lanes);
            if (distance < bound * bound * (1 - MARGIN)) {
              bounds[place] = below(bound);
              visitor.visit(number, values, offset, cluster, distance);
              return;
            }
          }
          search.add(number, values, offset);
        });
    search.flush();
  }

  /** For each cluster, the most that any other centroid can have come closer to its points. */
  private static double[] closingSince(Centroids earlier, Centroids now) {
    double[] moved = now.distancesFrom(earlier);
    int furthest = 0;
    for (int index = 0; index < moved.length; index++) {
      furthest = moved[index] > moved[furthest] ? index : furthest;
    }
    double[] closing = new double[moved.length];
    for (int index = 0; index < moved.length; index++) {
      if (index != furthest) {
        closing[index] = moved[furthest] * (1 + MARGIN);
        closing[furthest] = Math.max(closing[furthest], moved[index] * (1 + MARGIN));
      }
    }
    return closing;
  }

  private static float below(double bound) {
    return Math.nextDown((float) bound);
  }
}
