package tessera.jobs.kmeans;

import java.util.Arrays;
import tessera.api.ExactTotal;
import tessera.api.Points;

/**
 * One partition's clusters and their sums. Each point has a bound for each of the {@link
 * DistanceBounds}'s groups, as in Yinyang k-means (Ding and others, 2015): no centroid of the
 * group, its own aside, is nearer than this. A group whose bound is beyond the point's own centroid
 * needs no search. Starting afresh, as after a recovery, costs a full search and changes no answer.
 *
 * <p>A bound is kept as its <em>lead</em> over the distance to the point's own centroid, for which
 * the upper half of a float is precise enough.
 */
final class Assignments {
  /** Far more than the rounding of the few float operations that a bound goes through. */
  private static final float MARGIN = 1e-6f;

  private static final int UNASSIGNED = -1;

  private final int[] clusters;
  private final float[] distances;
  private final char[] leads;
  final ClusterSums sums;
  private Centroids previous;
  private ExactTotal cost = new ExactTotal();

  Assignments(int size, Scale scale, Centroids first) {
    clusters = new int[size];
    Arrays.fill(clusters, UNASSIGNED);
    leads = new char[Math.multiplyExact(first.bounds().groups(), size)];
    sums = new ClusterSums(scale, first.count());
    previous = first;
    distances = new float[size];
  }

  int clusterOf(int place) {
    return clusters[place];
  }

  /** Assigns every point, and returns the summed squared distances. */
  ExactTotal renew(Points.View points, Centroids centroids) {
    long first = points.first();
    float[] closing = closingSince(previous, centroids);
    previous = centroids;
    cost = new ExactTotal();
    Nearest search = new Nearest(centroids, found -> keep((int) (found.number - first), found));
    points.forEach(
        (number, values, offset) -> {
          int place = (int) (number - first);
          recall(place, closing, search.nextBounds());
          search.add(number, values, offset, Math.max(0, clusters[place]));
        });
    search.flush();
    return cost;
  }

  private void recall(int place, float[] closing, float[] bounds) {
    for (int group = 0; group < bounds.length; group++) {
      float lead = Float.intBitsToFloat(leads[place * bounds.length + group] << Character.SIZE);
      bounds[group] = (distances[place] + lead) * (1 - MARGIN) - closing[group];
    }
  }

  private void keep(int place, Nearest.Candidate found) {
    float own = Math.nextDown((float) Math.sqrt(found.distance));
    float[] bounds = found.bounds;
    for (int group = 0; group < bounds.length; group++) {
      // The point's own centroid is the nearest, so a lead is never below zero.
      int lead = Math.max(0, Float.floatToRawIntBits(bounds[group] - own));
      leads[place * bounds.length + group] = (char) (lead >> Character.SIZE);
    }
    distances[place] = own;
    cost.add(found.distance);
    if (clusters[place] != found.nearest) {
      if (clusters[place] != UNASSIGNED) {
        sums.add(found.values, found.offset, clusters[place], -1);
      }
      sums.add(found.values, found.offset, found.nearest, 1);
      clusters[place] = found.nearest;
    }
  }

  /** For each group, the most that any of its centroids can have come closer to a point. */
  private static float[] closingSince(Centroids earlier, Centroids now) {
    double[] moved = now.distancesFrom(earlier);
    float[] closing = new float[now.bounds().groups()];
    for (int index = 0; index < moved.length; index++) {
      int group = index / now.bounds().groupWidth();
      closing[group] = Math.max(closing[group], Math.nextUp((float) moved[index] * (1 + MARGIN)));
    }
    return closing;
  }
}
