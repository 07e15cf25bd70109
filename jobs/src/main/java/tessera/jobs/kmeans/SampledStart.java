package tessera.jobs.kmeans;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.ObjDoubleConsumer;
import java.util.function.ObjIntConsumer;
import tessera.api.Aggregate;
import tessera.api.Codec;
import tessera.api.Controller;
import tessera.api.Derived;
import tessera.api.Kernel;
import tessera.api.Partition;
import tessera.api.Points;
import tessera.api.Shared;
import tessera.api.Tables;

/**
 * K-means|| (Bahmani and others, 2012): a few passes each draw 2k candidates, in proportion to
 * their squared distance from the candidates so far, and {@link PlusPlus} picks k of them.
 *
 * <p>A pass keeps the points whose exponential waiting times are shortest. That needs no total of
 * the distances, and a point's time depends only on the seed, the pass and its number.
 */
record SampledStart(Pool pool, CentroidTable table, long seed) {
  private static final int PASSES = 3;

  /** Whether the pick, which runs on one core, takes at most a second or two. */
  static boolean isQuick(int clusters, int dimensions) {
    return (double) clusters * Math.max(clusters, 128) * Math.max(dimensions, 128) <= 1 << 27;
  }

  /**
   * The nearest candidate of each of a partition's points, so that a pass searches only new ones.
   */
  private static final class Closest {
    private final double[] lanes = new double[Simd.DISTANCE_LANES];
    private int[] indexes = {};
    private int covered;

    /** The visitor gets each point with its squared distance from the nearest of all. */
    void cover(Points.View own, Centroids all, ObjDoubleConsumer<Query> visitor) {
      // A pass that drew nothing searches the last candidate again.
      int from = Math.min(covered, all.count() - 1);
      if (from == 0) {
        indexes = new int[own.size()];
      }
      Nearest.findAll(
          own,
          all.range(from, all.count()),
          point -> {
            int place = (int) (point.number - own.first());
            double before =
                all.row(indexes[place]).squaredDistance(point.values, point.offset, lanes);
            if (point.distance() < before) {
              indexes[place] = from + point.nearest();
            }
            visitor.accept(point, Math.min(before, point.distance()));
          });
      covered = all.count();
    }

    /** Counts the points of each candidate, and frees the memory. */
    long[] weigh(Points.View own, Centroids all) {
      cover(own, all, (_, _) -> {});
      long[] counts = new long[all.count()];
      for (int index : indexes) {
        counts[index]++;
      }
      indexes = new int[0];
      covered = 0;
      return counts;
    }
  }

  ObjIntConsumer<Controller> declare(Tables tables) {
    Derived<Closest> closest = tables.derived("closest", _ -> new Closest());
    Shared<Centroids> candidates = tables.shared("candidates", Centroids.FLOAT_CODEC);
    Aggregate<Sample> drawn = tables.aggregate("drawn", Sample.CODEC, Sample::merge);
    Aggregate<long[]> weights = tables.aggregate("weights", Codec.LONGS, SampledStart::add);
    Kernel<Integer> draw =
        tables.kernel(
            "draw",
            Codec.INT,
            (partition, pass) ->
                partition.update(drawn, draw(partition, partition.get(closest), candidates, pass)));
    Kernel<Codec.Nothing> weigh =
        tables.kernel(
            "weigh",
            partition ->
                partition.update(
                    weights,
                    partition.get(closest).weigh(pool.of(partition), partition.get(candidates))));
    // A kernel, for its SIMD and so that a replayed program need not do it again.
    Kernel<long[]> pick =
        tables.kernel(
            "pick",
            Codec.LONGS,
            (partition, counts) -> {
              if (partition.index() == 0) {
                PlusPlus choice = new PlusPlus(partition.get(candidates), counts, seed);
                Centroids picked = choice.pick(pool.clusters(partition));
                for (int index = 0; index < picked.count(); index++) {
                  table.put(partition, index, picked.row(index));
                }
              }
            });
    return (controller, _) -> {
      List<double[]> found = new ArrayList<>();
      for (int pass = 0; pass <= PASSES; pass++) {
        controller.pass(draw, pass);
        found.addAll(controller.get(drawn).orElseThrow().points());
        controller.set(candidates, new Centroids(found));
      }
      controller.pass(weigh);
      controller.pass(pick, controller.get(weights).orElseThrow());
      // Every checkpoint would otherwise hold all the candidates.
      controller.set(candidates, new Centroids(found.subList(0, 1)));
    };
  }

  /** Pass 0 draws one point evenly. */
  private Sample draw(
      Partition partition, Closest closest, Shared<Centroids> candidates, int pass) {
    Points.View own = pool.of(partition);
    Sample sample = new Sample(pass == 0 ? 1 : 2 * pool.clusters(partition), own.dimensions());
    if (pass == 0) {
      own.forEach(
          (number, values, offset) ->
              sample.offer(Sample.uniform(seed, pass, number), number, values, offset));
    } else {
      closest.cover(
          own,
          partition.get(candidates),
          (point, distance) -> {
            if (distance > 0) {
              double time = Sample.rank(seed, pass, point.number, distance);
              sample.offer(time, point.number, point.values, point.offset);
            }
          });
    }
    return sample;
  }

  private static long[] add(long[] counts, long[] others) {
    Arrays.setAll(counts, i -> counts[i] + others[i]);
    return counts;
  }
}
