package tessera.jobs.kmeans;

import java.util.Arrays;
import java.util.Objects;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;
import tessera.api.Codec;
import tessera.api.Derived;
import tessera.api.ExactTotal;
import tessera.api.Lifetime;
import tessera.api.ObjectTable;
import tessera.api.Partition;
import tessera.api.Partitioner;
import tessera.api.Points;
import tessera.api.Tables;

/**
 * Each point's cluster. The clusters are in a table, and are saved with the sums, so a round sends
 * only the points that change their cluster.
 *
 * <p>Each point also has Hamerly's bound (2010): no centroid but its own is nearer than this. If
 * its own is nearer, it needs no search. Losing the bounds, as in a recovery, changes no answer.
 */
final class Assignments {
  /**
   * Far more than the rounding of a distance, and of the few operations that a bound goes through.
   */
  private static final double MARGIN = 1e-6;

  private static final int POINTS_PER_ROW = 8 << 10;

  /** A kernel sends its changes to sums whenever they have this many elements. */
  private static final int MOST_HELD_ELEMENTS = 2 << 20;

  private final Training training;
  private final CentroidTable table;
  private final ObjectTable<Long, int[]> saved;
  private final Derived<Bounds> bounds;

  private static final class Bounds {
    final float[] distances;

    /** How often the centroids had moved when the distances held. */
    int moves = Integer.MIN_VALUE;

    Bounds(int size) {
      distances = new float[size];
    }
  }

  Assignments(Tables tables, Training training, CentroidTable table) {
    this.training = training;
    this.table = table;
    Partitioner inTurn = (key, partitions) -> (int) (key % partitions);
    // Its rows are only ever put.
    saved = tables.objects("clusters", inTurn, Codec.INTS, (one, _) -> one, Lifetime.JOB);
    bounds = tables.derived("bounds", partition -> new Bounds(training.of(partition).size()));
  }

  /** Assigns a partition's points, updates the tables, and returns their summed distances. */
  ExactTotal renew(Partition partition, Progress progress) {
    ExactTotal cost = new ExactTotal();
    Changes changes = new Changes(partition.of(table.sums), partition.get(table.all));
    int[] clusters =
        search(
            partition,
            partition.get(table.all),
            progress,
            (point, before) -> {
              cost.add(training.metric().distance(point.distance()));
              if (before != point.nearest()) {
                changes.add(point, point.nearest(), 1);
                if (before != Query.NONE) {
                  changes.add(point, before, -1);
                }
              }
            });
    changes.send();
    for (int row = 0; row < Math.ceilDiv(clusters.length, POINTS_PER_ROW); row++) {
      int from = row * POINTS_PER_ROW;
      int to = from + Math.min(POINTS_PER_ROW, clusters.length - from);
      long key = (long) row * partition.count() + partition.index();
      partition.of(saved).put(key, Arrays.copyOfRange(clusters, from, to));
    }
    return cost;
  }

  /** Returns each point's new cluster. The visitor gets each point with its saved one. */
  int[] search(
      Partition partition, Centroids centroids, Progress progress, ObjIntConsumer<Query> visitor) {
    Points.View own = training.of(partition);
    long first = own.first();
    int[] clusters = savedClusters(partition, own.size());
    Bounds known = partition.get(bounds);
    float[] distances = known.distances;
    double closing =
        known.moves == progress.moves() - 1
            ? progress.furthest() * (1 + MARGIN)
            : Double.POSITIVE_INFINITY;
    known.moves = progress.moves();
    Nearest search =
        new Nearest(
            centroids,
            training.probes(),
            point -> {
              int place = (int) (point.number - first);
              visitor.accept(point, clusters[place]);
              clusters[place] = point.nearest();
              distances[place] = Math.nextDown((float) Math.sqrt(Math.max(0, point.others)));
            });
    own.forEach(
        (number, values, offset) -> {
          int place = (int) (number - first);
          double bound = Math.max(0, distances[place] * (1 - MARGIN) - closing);
          search.add(number, values, offset, clusters[place], bound * bound);
        });
    search.flush();
    return clusters;
  }

  private int[] savedClusters(Partition partition, int size) {
    int[] clusters = new int[size];
    Arrays.fill(clusters, Query.NONE);
    partition
        .of(saved)
        .forEach(
            (key, row) ->
                System.arraycopy(
                    row,
                    0,
                    clusters,
                    (int) (key / partition.count()) * POINTS_PER_ROW,
                    row.length));
    return clusters;
  }

  /** One kernel's changes to the sums, combined for each cluster. */
  private static final class Changes {
    private final ObjectTable.View<Long, ClusterSum> sums;
    private final @Nullable ClusterSum[] held;
    private final int[] changed;
    private final double[] scratch;
    private int count;

    Changes(ObjectTable.View<Long, ClusterSum> sums, Centroids centroids) {
      this.sums = sums;
      held = new ClusterSum[centroids.count()];
      // A sum's objects take about as much as 16 elements.
      changed =
          new int[Math.clamp(MOST_HELD_ELEMENTS / (centroids.dimensions() + 16), 1, held.length)];
      scratch = new double[centroids.dimensions()];
    }

    void add(Query point, int cluster, int sign) {
      ClusterSum sum = held[cluster];
      if (sum == null) {
        if (count == changed.length) {
          send();
        }
        sum = new ClusterSum();
        held[cluster] = sum;
        changed[count++] = cluster;
      }
      sum.add(point.values, point.offset, sign, scratch);
    }

    void send() {
      while (count > 0) {
        int cluster = changed[--count];
        sums.update((long) cluster, Objects.requireNonNull(held[cluster]));
        held[cluster] = null;
      }
    }
  }
}
