package tessera.jobs.kmeans;

import java.util.Arrays;
import tessera.jobs.kmeans.DistanceBounds.Stripe;

/**
 * Searches groups of centroids for a batch of points. The result is as if each point were offered
 * every centroid of its groups, at its {@link Simd#squaredDistance}: a {@link Filter} only spares
 * most of those distances.
 */
final class Search {
  /** A distance costs about as much as shorts save over floats on this many centroids. */
  private static final int FLOORS_PER_DISTANCE = 48;

  private final DistanceBounds bounds;
  private final Query[] batch;
  private final int[] keys = new int[Simd.COLUMNS];
  private final double[] lanes = new double[Simd.DISTANCE_LANES];

  /** For each group, the rows that need it, and how many they are. */
  private final int[][] needing;

  private final int[] needed;
  private Filter filter;

  /** What shorts have saved so far, in floors, less the distances that they left to be computed. */
  private long saved;

  Search(DistanceBounds bounds, Query[] batch) {
    this.bounds = bounds;
    this.batch = batch;
    needing = new int[bounds.groups.size()][Simd.TILE_ROWS];
    needed = new int[needing.length];
    filter =
        bounds.centroids.count() > FLOORS_PER_DISTANCE
            ? new ShortFilter(bounds, batch.length)
            : new FloatFilter(bounds, batch.length);
  }

  /** Has the next {@link #run} search a group for a row of the batch. */
  void want(int row, int group) {
    if (needed[group] == needing[group].length) {
      needing[group] = Arrays.copyOf(needing[group], 2 * needed[group]);
    }
    needing[group][needed[group]++] = row;
  }

  void run(int rows) {
    for (int row = 0; row < rows; row++) {
      filter.set(row, batch[row].values, batch[row].offset);
    }
    for (int group = 0; group < needed.length; group++) {
      for (Stripe stripe : bounds.groups.get(group)) {
        for (int from = 0; from < needed[group]; from += Filter.SLOTS) {
          search(stripe, needing[group], from, Math.min(Filter.SLOTS, needed[group] - from));
        }
      }
      needed[group] = 0;
    }
    // Centroids that are close together and far from the centre look alike in shorts.
    if (saved < 0 && filter instanceof ShortFilter) {
      filter = new FloatFilter(bounds, batch.length);
    }
  }

  private void search(Stripe stripe, int[] chosen, int from, int count) {
    int width = filter.multiply(stripe, chosen, from, count);
    saved += (long) count * width;
    for (int slot = 0; slot < count; slot++) {
      int row = chosen[from + slot];
      int known = stripe.columnOf(batch[row].nearest());
      settle(batch[row], stripe.members, width, filter.floors(slot, row, known, keys));
    }
  }

  /** Tries centroids from the lowest floor up, until the floors rule out all that are left. */
  private void settle(Query point, int[] members, int width, int lowestKey) {
    int key = lowestKey;
    while (key < Simd.TRIED && floorOf(key) <= point.distance()) {
      int column = key & (Simd.COLUMNS - 1);
      if (point.wants(members[column]) && !offer(point, members[column])) {
        saved -= FLOORS_PER_DISTANCE;
      }
      key = Simd.lowest(keys, width, column);
    }
    point.ruleOut(floorOf(key));
  }

  private static float floorOf(int key) {
    return Float.intBitsToFloat(key & -Simd.COLUMNS);
  }

  /** Returns false if a perfect filter would have ruled the centroid out. */
  boolean offer(Query point, int index) {
    double distance =
        bounds.centroids.row(index).squaredDistance(point.values, point.offset, lanes);
    point.offer(index, distance);
    return distance <= point.distance();
  }
}
