package tessera.jobs.kmeans;

import org.jspecify.annotations.Nullable;
import tessera.api.Points;

/**
 * One partition's clusters. Each point has a bound for each of the {@link Screen}'s groups, as in
 * Yinyang k-means (Ding and others, 2015): no centroid of the group, its own aside, is nearer than
 * this. A group whose bound is beyond the point's own centroid needs no search. Starting afresh, as
 * after a recovery, costs a full search and changes no answer.
 *
 * <p>A bound is kept as its <em>lead</em> over the distance to the point's own centroid, for which
 * the upper half of a float is precise enough.
 */
final class Assignments {
  /** Far more than the rounding of the few float operations that a bound goes through. */
  private static final float MARGIN = 1e-6f;

  private final int[] clusters;
  private final float[] distances;
  private char[] leads = {};
  private @Nullable Centroids previous;

  Assignments(int size) {
    clusters = new int[size];
    distances = new float[size];
  }

  int clusterOf(int place) {
    return clusters[place];
  }

  /** Assigns every point to these centroids, and shows each to the visitor in no fixed order. */
  void renew(Points.View points, Centroids centroids, Nearest.Visitor visitor) {
    long first = points.first();
    if (previous == null) {
      leads = new char[Math.multiplyExact(centroids.screen().groups(), clusters.length)];
    }
    float[] closing = closingSince(previous == null ? centroids : previous, centroids);
    previous = centroids;
    Nearest search =
        new Nearest(
            centroids,
            found -> {
              keep((int) (found.number - first), found);
              found.showTo(visitor);
            });
    points.forEach(
        (number, values, offset) -> {
          int place = (int) (number - first);
          recall(place, closing, search.nextBounds());
          search.add(number, values, offset, clusters[place]);
        });
    search.flush();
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
    clusters[place] = found.nearest;
    distances[place] = own;
  }

  /** For each group, the most that any of its centroids can have come closer to a point. */
  private static float[] closingSince(Centroids earlier, Centroids now) {
    double[] moved = now.distancesFrom(earlier);
    float[] closing = new float[now.screen().groups()];
    for (int index = 0; index < moved.length; index++) {
      int group = index / now.screen().groupWidth();
      closing[group] = Math.max(closing[group], Math.nextUp((float) moved[index] * (1 + MARGIN)));
    }
    return closing;
  }
}
