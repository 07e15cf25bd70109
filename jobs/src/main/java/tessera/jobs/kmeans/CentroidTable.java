package tessera.jobs.kmeans;

import java.util.Arrays;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.LongStream;
import tessera.api.Lifetime;
import tessera.api.ObjectTable;
import tessera.api.Partition;
import tessera.api.Partitioner;
import tessera.api.Points;
import tessera.api.Replica;
import tessera.api.Tables;

/**
 * The centroids and the sums of their points, by index. One partition holds both for a cluster.
 * Centroids that are trained on a sample are rounded to floats in each round, and others are
 * doubles.
 */
final class CentroidTable {
  /** A row of a table, its pending changes, and the version that is being saved. */
  private static final int VERSIONS = 3;

  /** For all those versions of a sum, which has one layer of doubles or two. */
  private static final int SUM_BYTES = 40;

  /** What a row takes beside its elements, counted in elements. */
  private static final int ROW_OVERHEAD = 8;

  final ObjectTable<Long, ClusterSum> sums;
  final Replica<Centroids> all;
  final Replica<Rounded> rounded;
  private final ObjectTable<Long, Centroid> rows;
  private final Training training;

  /** The centroids as they are written, and the furthest that rounding to floats moved one. */
  record Rounded(Centroids centroids, double moved) {}

  CentroidTable(Tables tables, Training training) {
    this.training = training;
    rows = rowsIn(tables, "centroids", Lifetime.JOB);
    sums =
        tables.objects(
            "sums", Partitioner.hash(), ClusterSum.CODEC, ClusterSum::merge, Lifetime.JOB);
    all = tables.replicated("all-centroids", rows, CentroidTable::inOrder);
    rounded = tables.replicated("rounded-centroids", rows, CentroidTable::round);
  }

  /** A table whose rows are only ever put. */
  static ObjectTable<Long, Centroid> rowsIn(Tables tables, String name, Lifetime lifetime) {
    return tables.objects(name, Partitioner.hash(), Centroid.CODEC, (one, _) -> one, lifetime);
  }

  /**
   * A worker has each element in the replica, and as a short and perhaps a float in the filters.
   */
  static Points.Memory memoryFor(long clusters, int dimensions, boolean sampled, boolean trains) {
    long elements = clusters * (dimensions + ROW_OVERHEAD);
    int rowBytes = trains && !sampled ? Double.BYTES : Float.BYTES;
    int filterBytes =
        Short.BYTES + (DistanceBounds.keepsFloats(clusters * dimensions) ? Float.BYTES : 0);
    return new Points.Memory(
        String.format(Locale.ROOT, "%,d centroids of %,d dimensions", clusters, dimensions),
        elements * (rowBytes + filterBytes),
        elements * (VERSIONS * rowBytes + (trains ? SUM_BYTES : 0)));
  }

  void put(Partition partition, long index, Centroid centroid) {
    partition.of(rows).put(index, centroid);
  }

  /**
   * Moves a partition's centroids that have points to their means, and returns the longest move.
   */
  double moveToMeans(Partition partition) {
    double[] furthest = {0};
    partition
        .of(sums)
        .forEach(
            (index, sum) ->
                centroidOf(sum)
                    .ifPresent(
                        next -> furthest[0] = Math.max(furthest[0], move(partition, index, next))));
    return furthest[0];
  }

  private Optional<double[]> centroidOf(ClusterSum sum) {
    return Optional.of(sum)
        .filter(some -> some.count() > 0)
        .flatMap(some -> training.metric().centroid(some.mean()))
        .map(exact -> training.isSampled() ? Centroids.widen(Centroids.narrow(exact)) : exact);
  }

  private double move(Partition partition, long index, double[] next) {
    double[] before = partition.of(rows).get(index).orElseThrow().doubles();
    if (!Arrays.equals(next, before)) {
      put(partition, index, Centroid.of(next));
    }
    return Centroids.distance(next, before);
  }

  private static Centroids inOrder(Map<Long, Centroid> rows) {
    return new Centroids(
        LongStream.range(0, rows.size())
            .mapToObj(index -> Objects.requireNonNull(rows.get(index))));
  }

  private static Rounded round(Map<Long, Centroid> rows) {
    double furthest = 0;
    for (Map.Entry<Long, Centroid> row : rows.entrySet()) {
      if (row.getValue() instanceof Centroid.Doubles exact) {
        row.setValue(new Centroid.Floats(exact.floats()));
        furthest =
            Math.max(furthest, Centroids.distance(exact.doubles(), row.getValue().doubles()));
      }
    }
    return new Rounded(inOrder(rows), furthest);
  }
}
