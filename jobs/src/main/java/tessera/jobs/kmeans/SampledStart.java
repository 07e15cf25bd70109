package tessera.jobs.kmeans;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import tessera.api.Aggregate;
import tessera.api.Codec;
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
record SampledStart(Points points, CentroidTable table, int clusters, long seed) {
  private static final int PASSES = 3;

  /** Whether the pick, which runs on one core, takes at most a second or two. */
  static boolean isQuick(int clusters, int dimensions) {
    return (double) clusters * Math.max(clusters, 128) * Math.max(dimensions, 128) <= 1 << 27;
  }

  Start declare(Tables tables) {
    Shared<Centroids> candidates = tables.shared("candidates", Centroids.FLOAT_CODEC);
    Aggregate<Sample> drawn = tables.aggregate("drawn", Sample.CODEC, Sample::merge);
    Aggregate<long[]> weights = tables.aggregate("weights", Codec.LONGS, SampledStart::add);
    Kernel<Integer> draw =
        tables.kernel(
            "draw",
            Codec.INT,
            (partition, pass) -> partition.update(drawn, draw(partition, candidates, pass)));
    Kernel<Codec.Nothing> weigh =
        tables.kernel(
            "weigh", partition -> partition.update(weights, weigh(partition, candidates)));
    // A kernel, for its SIMD and so that a replayed program need not do it again.
    Kernel<long[]> pick =
        tables.kernel(
            "pick",
            Codec.LONGS,
            (partition, counts) -> {
              if (partition.index() == 0) {
                PlusPlus choice = new PlusPlus(partition.get(candidates), counts, seed);
                Centroids picked = choice.pick(clusters);
                for (int index = 0; index < clusters; index++) {
                  table.put(partition, index, picked.get(index));
                }
              }
            });
    return controller -> {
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
      return clusters;
    };
  }

  /** Pass 0 draws one point evenly. */
  private Sample draw(Partition partition, Shared<Centroids> candidates, int pass) {
    Points.View own = partition.of(points);
    Sample sample = new Sample(pass == 0 ? 1 : 2 * clusters, own.dimensions());
    if (pass == 0) {
      own.forEach(
          (number, values, offset) ->
              sample.offer(Sample.uniform(seed, pass, number), number, values, offset));
    } else {
      Nearest.findAll(
          own,
          partition.get(candidates),
          point -> {
            if (point.distance() > 0) {
              double time = Sample.rank(seed, pass, point.number, point.distance());
              sample.offer(time, point.number, point.values, point.offset);
            }
          });
    }
    return sample;
  }

  private long[] weigh(Partition partition, Shared<Centroids> candidates) {
    Centroids all = partition.get(candidates);
    long[] counts = new long[all.count()];
    Nearest.findAll(partition.of(points), all, point -> counts[point.nearest()]++);
    return counts;
  }

  private static long[] add(long[] counts, long[] others) {
    Arrays.setAll(counts, i -> counts[i] + others[i]);
    return counts;
  }
}
