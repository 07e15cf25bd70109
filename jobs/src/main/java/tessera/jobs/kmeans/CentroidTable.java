package tessera.jobs.kmeans;

import java.util.Arrays;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.LongStream;
import tessera.api.Lifetime;
import tessera.api.ObjectTable;
import tessera.api.Partition;
import tessera.api.Partitioner;
import tessera.api.Points;
import tessera.api.Replica;
import tessera.api.Tables;

/** The centroids and the sums of their points, by index. One partition holds both for a cluster. */
final class CentroidTable {
  /** As a double in the replica, and as a short and a float in the filters. */
  private static final int REPLICATED_BYTES = 14;

  /** A centroid and a sum, each with its pending changes and the version that is being saved. */
  private static final int PARTITIONED_BYTES = 64;

  /** What a row takes beside its elements, counted in elements. */
  private static final int ROW_OVERHEAD = 8;

  final ObjectTable<Long, ClusterSum> sums;
  final Replica<Centroids> all;
  final Replica<Rounded> rounded;
  private final ObjectTable<Long, double[]> rows;

  /** The centroids as they are written, and the furthest that rounding to floats moved one. */
  record Rounded(Centroids centroids, double moved) {}

  CentroidTable(Tables tables) {
    rows = rowsIn(tables, "centroids", Lifetime.JOB);
    sums =
        tables.objects(
            "sums", Partitioner.hash(), ClusterSum.CODEC, ClusterSum::merge, Lifetime.JOB);
    all = tables.replicated("all-centroids", rows, CentroidTable::inOrder);
    rounded = tables.replicated("rounded-centroids", rows, CentroidTable::round);
  }

  /** A table whose rows are only ever put. */
  static ObjectTable<Long, double[]> rowsIn(Tables tables, String name, Lifetime lifetime) {
    return tables.objects(name, Partitioner.hash(), RowCodec.INSTANCE, (one, _) -> one, lifetime);
  }

  static Points.Memory memoryFor(long clusters, int dimensions) {
    long elements = clusters * (dimensions + ROW_OVERHEAD);
    return new Points.Memory(
        String.format(Locale.ROOT, "%,d centroids of %,d dimensions", clusters, dimensions),
        elements * REPLICATED_BYTES,
        elements * PARTITIONED_BYTES);
  }

  void put(Partition partition, long index, double[] centroid) {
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
            (index, sum) -> {
              if (sum.count() > 0) {
                double[] mean = sum.mean();
                double[] before = partition.of(rows).get(index).orElseThrow();
                if (!Arrays.equals(mean, before)) {
                  put(partition, index, mean);
                  furthest[0] = Math.max(furthest[0], Centroids.distance(mean, before));
                }
              }
            });
    return furthest[0];
  }

  private static Centroids inOrder(Map<Long, double[]> rows) {
    return new Centroids(
        LongStream.range(0, rows.size())
            .mapToObj(index -> Objects.requireNonNull(rows.get(index)))
            .toList());
  }

  private static Rounded round(Map<Long, double[]> rows) {
    double furthest = 0;
    for (double[] row : rows.values()) {
      double[] rounded = Centroids.widen(Centroids.narrow(row));
      furthest = Math.max(furthest, Centroids.distance(row, rounded));
      System.arraycopy(rounded, 0, row, 0, row.length);
    }
    return new Rounded(inOrder(rows), furthest);
  }
}
