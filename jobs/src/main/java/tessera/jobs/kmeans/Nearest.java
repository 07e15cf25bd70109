package tessera.jobs.kmeans;

import tessera.api.Points;

/**
 * Finds points' nearest centroids, a batch at a time. The answer is always the lowest index with
 * the least {@link Simd#squaredDistance}: the {@link Screen} only spares most of those distances.
 */
final class Nearest {
  /** Small enough that a batch and two panels stay in the first-level cache. */
  private static final int BATCH = 6 * Simd.TILE_ROWS;

  private final Centroids centroids;
  private final Screen screen;
  private final Sink sink;
  private final long[] numbers = new long[BATCH];
  private final float[][] sources = new float[BATCH][];
  private final int[] offsets = new int[BATCH];
  private final float[] terms = new float[BATCH];
  private final float[][] rows;
  private final float[][] floors;
  private final double[] lanes = new double[Simd.DISTANCE_LANES];
  private int waiting;

  /** Takes a point with its nearest centroid and the squared distance to that. */
  @FunctionalInterface
  interface Visitor {
    void visit(long number, float[] values, int offset, int nearest, double distance);
  }

  /** A visitor that is also given a floor under the squared distance to every other centroid. */
  @FunctionalInterface
  interface Sink {
    void accept(
        long number, float[] values, int offset, int nearest, double distance, float others);
  }

  Nearest(Centroids centroids, Sink sink) {
    this.centroids = centroids;
    this.sink = sink;
    screen = centroids.screen();
    rows = new float[BATCH][centroids.dimensions()];
    floors = new float[BATCH][screen.width()];
  }

  static void findAll(Points.View points, Centroids centroids, Visitor visitor) {
    Nearest search =
        new Nearest(
            centroids,
            (number, values, offset, nearest, distance, _) ->
                visitor.visit(number, values, offset, nearest, distance));
    points.forEach(search::add);
    search.flush();
  }

  /** The sink gets the point by the next {@link #flush} at the latest. */
  void add(long number, float[] values, int offset) {
    numbers[waiting] = number;
    sources[waiting] = values;
    offsets[waiting] = offset;
    terms[waiting] = screen.prepare(values, offset, rows[waiting]);
    if (++waiting == BATCH) {
      flush();
    }
  }

  void flush() {
    screen.floors(rows, terms, waiting, floors);
    for (int row = 0; row < waiting; row++) {
      settle(row);
    }
    waiting = 0;
  }

  private void settle(int row) {
    long lowest = Simd.lowestTwo(floors[row]);
    int nearest = (int) lowest;
    float others = Float.intBitsToFloat((int) (lowest >>> Integer.SIZE));
    double distance = distance(row, nearest);
    if (others > distance) {
      sink.accept(numbers[row], sources[row], offsets[row], nearest, distance, others);
    } else {
      settleNearTie(row, nearest, distance);
    }
  }

  private void settleNearTie(int row, int likeliest, double itsDistance) {
    int nearest = likeliest;
    double least = itsDistance;
    for (int index = 0; index < centroids.count(); index++) {
      if (floors[row][index] <= least && index != likeliest) {
        double distance = distance(row, index);
        if (distance < least || (distance == least && index < nearest)) {
          nearest = index;
          least = distance;
        }
      }
    }
    sink.accept(numbers[row], sources[row], offsets[row], nearest, least, 0);
  }

  private double distance(int row, int index) {
    return Simd.squaredDistance(sources[row], offsets[row], centroids.get(index), lanes);
  }
}
