package tessera.graph.dictionary;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import tessera.protocol.Placement;

/** Cuts ranges of keys into shards, one for each thread of the cluster, as in a sample sort. */
final class Splitters {
  /** Fewer are not worth the requests that another shard makes. */
  private static final int MIN_KEYS_PER_SHARD = 1 << 6;

  /** The beginning of a key, and how many keys it stands for. */
  record Sample(byte[] key, long weight) {}

  /** A shard, and the worker that holds it or is to build it. */
  record Placed(KeyRange range, int worker) {}

  private Splitters() {}

  /** The ranges ascend. A sample counts towards the first that ends above it. */
  static List<Placed> cut(List<KeyRange> ranges, List<Sample> samples, Placement placement) {
    List<Sample> sorted =
        samples.stream()
            .sorted(Comparator.comparing(Sample::key, Arrays::compareUnsigned))
            .toList();
    long keys = sorted.stream().mapToLong(Sample::weight).sum();
    int[] workerOfThread =
        IntStream.range(0, placement.workers())
            .flatMap(
                worker ->
                    IntStream.range(0, placement.machines().get(worker).threads()).map(_ -> worker))
            .toArray();
    long total = Math.max(keys, (long) MIN_KEYS_PER_SHARD * workerOfThread.length);

    List<Placed> shards = new ArrayList<>();
    int thread = 0;
    long passed = 0;
    int next = 0;
    for (KeyRange range : ranges) {
      byte[] lower = range.lower();
      for (; next < sorted.size() && range.endsAbove(sorted.get(next).key); next++) {
        Sample sample = sorted.get(next);
        int due = (int) ((passed + sample.weight / 2) * workerOfThread.length / total);
        if (due > thread && Arrays.compareUnsigned(sample.key, lower) > 0) {
          shards.add(new Placed(new KeyRange(lower, sample.key), workerOfThread[thread]));
          lower = sample.key;
          thread = due;
        }
        passed += sample.weight;
      }
      shards.add(new Placed(new KeyRange(lower, range.upper()), workerOfThread[thread]));
    }
    return shards;
  }
}
