package tessera.graph.dictionary;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import tessera.protocol.Placement;

/** Cuts ranges of keys into shards, one for each thread of the cluster, as in a sample sort. */
final class Splitters {
  /** Fewer are not worth the requests that another shard makes. */
  private static final int MIN_KEYS_PER_SHARD = 1 << 10;

  /** A worker that read more is probably faster, but is trusted to be so only by this factor. */
  private static final double MAX_SPEED_RATIO = 1.5;

  /** The beginning of a key, and how many keys it stands for. */
  record Sample(byte[] key, long weight) {}

  /** A shard, and the worker that holds it or is to build it. */
  record Placed(KeyRange range, int worker) {}

  private Splitters() {}

  /**
   * @param ranges ascending. A sample counts towards the first that ends above it
   * @param keysRead by each worker
   */
  static List<Placed> cut(
      List<KeyRange> ranges, List<Sample> samples, long[] keysRead, Placement placement) {
    List<Sample> sorted =
        samples.stream()
            .sorted(Comparator.comparing(Sample::key, Arrays::compareUnsigned))
            .toList();
    long keys = sorted.stream().mapToLong(Sample::weight).sum();
    List<Builder> builders = builders(keysRead, placement, keys / MIN_KEYS_PER_SHARD + 1);
    double keysPerSpeed = keys / builders.stream().mapToDouble(Builder::speed).sum();

    List<Placed> shards = new ArrayList<>();
    int builder = 0;
    double room = keysPerSpeed * builders.getFirst().speed;
    int next = 0;
    for (KeyRange range : ranges) {
      byte[] lower = range.lower();
      for (; next < sorted.size(); next++) {
        Sample sample = sorted.get(next);
        if (!range.endsAbove(sample.key, sample.key.length)) {
          break;
        }
        if (room < sample.weight / 2.0
            && builder + 1 < builders.size()
            && Arrays.compareUnsigned(sample.key, lower) > 0) {
          shards.add(new Placed(new KeyRange(lower, sample.key), builders.get(builder).worker));
          lower = sample.key;
          room += keysPerSpeed * builders.get(++builder).speed;
        }
        room -= sample.weight;
      }
      shards.add(new Placed(new KeyRange(lower, range.upper()), builders.get(builder).worker));
    }
    return shards;
  }

  private record Builder(int worker, double speed) {}

  /** One for each thread, or so many of them, evenly spaced. */
  private static List<Builder> builders(long[] keysRead, Placement placement, long limit) {
    int threads = placement.machines().stream().mapToInt(Placement.Machine::threads).sum();
    double mean = 1 + (double) Arrays.stream(keysRead).sum() / threads;
    List<Builder> builders = new ArrayList<>();
    long used = Math.min(limit, threads);
    int seen = 0;
    for (int worker = 0; worker < placement.workers(); worker++) {
      int own = placement.machines().get(worker).threads();
      double speed =
          Math.clamp(keysRead[worker] / mean / own, 1 / MAX_SPEED_RATIO, MAX_SPEED_RATIO);
      for (seen += own; (long) builders.size() * threads < seen * used; ) {
        builders.add(new Builder(worker, speed));
      }
    }
    return builders;
  }
}
