package tessera.jobs.kmeans;

import java.util.Arrays;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.ObjIntConsumer;
import tessera.api.Aggregate;
import tessera.api.Codec;
import tessera.api.Controller;
import tessera.api.Derived;
import tessera.api.Kernel;
import tessera.api.Lifetime;
import tessera.api.ObjectTable;
import tessera.api.Partition;
import tessera.api.Partitioner;
import tessera.api.Points;
import tessera.api.Replica;
import tessera.api.Tables;

/**
 * K-means++ in batches, for a large k. Each pass draws some points in proportion to their squared
 * distance from the centroids so far, and all of them become centroids. A point is compared with
 * each centroid once, so all the passes together multiply as much as one round does.
 *
 * <p>A point's luck depends on its values, and not on its number. So equal points count as one, and
 * are never drawn together.
 */
record BatchedStart(Pool pool, CentroidTable table, long seed) {
  /** The numbers of a batch pass through the program. */
  private static final int MOST_IN_BATCH = 1 << 16;

  /** The points that become the centroids from an index on. */
  record Batch(int first, long[] sortedNumbers) {}

  /** Of one partition's points. */
  private static final class Distances {
    final long[] hashes;

    /** To the nearest of the centroids that are covered. */
    final double[] squared;

    int covered;

    Distances(Points.View own) {
      hashes = new long[own.size()];
      squared = new double[own.size()];
      Arrays.fill(squared, Double.POSITIVE_INFINITY);
      own.forEach(
          (number, values, offset) ->
              hashes[(int) (number - own.first())] = hash(values, offset, own.dimensions()));
    }

    void cover(Points.View own, Centroids added) {
      Nearest.findAll(
          own,
          added,
          point -> {
            int place = (int) (point.number - own.first());
            squared[place] = Math.min(squared[place], point.distance());
          });
      covered += added.count();
    }
  }

  ObjIntConsumer<Controller> declare(Tables tables) {
    ObjectTable<Long, Centroid> adopted = CentroidTable.rowsIn(tables, "adopted", Lifetime.ROUND);
    Replica<SortedMap<Long, Centroid>> latest = tables.replicated("latest", adopted, TreeMap::new);
    Derived<Distances> distances =
        tables.derived("distances", partition -> new Distances(pool.of(partition)));
    Aggregate<Sample> drawn = tables.aggregate("batch", Sample.CODEC, Sample::merge);
    Kernel<Integer> draw =
        tables.kernel(
            "draw-batch",
            Codec.INT,
            (partition, count) ->
                partition.update(drawn, draw(partition, partition.get(distances), latest, count)));
    Kernel<Batch> adopt =
        tables.kernel(
            "adopt-batch",
            Codec.ofRecord(Batch.class),
            (partition, batch) -> adopt(partition, batch, adopted));
    Kernel<Integer> repeat = tables.kernel("repeat-first", Codec.INT, this::repeatFirst);
    return (controller, clusters) ->
        controller.loop(
            Codec.INT,
            0,
            count -> count < clusters,
            count -> {
              controller.pass(draw, count);
              long[] numbers = controller.get(drawn).orElseThrow().sortedNumbers();
              if (numbers.length == 0) {
                controller.pass(repeat, count);
                return clusters;
              }
              controller.pass(adopt, new Batch(count, numbers));
              return count + numbers.length;
            });
  }

  /**
   * The points of a batch do not repel each other. So a batch is small beside the centroids so far,
   * and beside those to come, when few places are left that need one.
   */
  private static int batchAfter(int count, int clusters) {
    int left = clusters - count;
    return Math.clamp(
        Math.min(count / 2, Math.max(left / 4, clusters / 64)), 1, Math.min(left, MOST_IN_BATCH));
  }

  private Sample draw(
      Partition partition,
      Distances distances,
      Replica<SortedMap<Long, Centroid>> latest,
      int count) {
    Points.View own = pool.of(partition);
    if (distances.covered < count) {
      // The latest batch is enough, unless a recovery has dropped the distances.
      SortedMap<Long, Centroid> batch = partition.get(latest);
      distances.cover(
          own,
          batch.firstKey() == distances.covered
              ? new Centroids(batch.values().stream())
              : partition.get(table.all).range(distances.covered, count));
    }
    Sample sample = new Sample(batchAfter(count, pool.clusters(partition)), 0);
    float[] none = {};
    for (int place = 0; place < own.size(); place++) {
      double weight = count == 0 ? 1 : distances.squared[place];
      if (weight > 0) {
        sample.offer(
            Sample.rank(seed, count, distances.hashes[place], weight),
            own.first() + place,
            none,
            0);
      }
    }
    return sample;
  }

  private void adopt(Partition partition, Batch batch, ObjectTable<Long, Centroid> adopted) {
    Points.View own = pool.of(partition);
    own.forEach(
        number -> Arrays.binarySearch(batch.sortedNumbers, number) >= 0,
        (number, values, offset) -> {
          Centroid centroid = Centroid.of(values, offset, own.dimensions());
          long index = (long) batch.first + Arrays.binarySearch(batch.sortedNumbers, number);
          table.put(partition, index, centroid);
          partition.of(adopted).put(index, centroid);
        });
  }

  /** There are too few distinct points, so the remaining clusters stay empty. */
  private void repeatFirst(Partition partition, int count) {
    for (long index = (long) count + partition.index();
        index < pool.clusters(partition);
        index += partition.count()) {
      table.put(partition, index, partition.get(table.all).row(0));
    }
  }

  private static long hash(float[] values, int offset, int dimensions) {
    long hash = 0;
    for (int i = 0; i < dimensions; i++) {
      // Adding zero makes both zeros alike.
      hash +=
          Partitioner.mix(
              ((long) i << Integer.SIZE) + Float.floatToRawIntBits(values[offset + i] + 0f));
    }
    return hash;
  }
}
