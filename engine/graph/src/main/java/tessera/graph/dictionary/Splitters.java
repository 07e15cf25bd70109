package tessera.graph.dictionary;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Range partitioning of keys, as in sample sort: shard i has those from its bound to the next. */
final class Splitters {
  /** Sampled keys are cut to this length. Keys that agree in so many bytes share a shard. */
  private static final int MAX_SAMPLE_BYTES = 256;

  /** A sampled key that stands for {@code weight} keys. */
  record Sample(byte[] key, long weight) {
    static Sample of(ByteString key, long weight) {
      return new Sample(
          Arrays.copyOf(key.array(), Math.min(key.length(), MAX_SAMPLE_BYTES)), weight);
    }
  }

  private final List<byte[]> bounds;

  /** The first 63 bits of each bound, so that the difference of two does not overflow. */
  private final long[] prefixes;

  /** For each shard, the last whose prefix is smaller, or else the first. */
  private final int[] lastWithSmallerPrefix;

  /** Takes each shard's lower bound, ascending. The first is empty. */
  Splitters(List<byte[]> bounds) {
    this.bounds = List.copyOf(bounds);
    prefixes = bounds.stream().map(ByteString::of).mapToLong(Splitters::prefixOf).toArray();
    lastWithSmallerPrefix = new int[prefixes.length];
    for (int shard = 1; shard < prefixes.length; shard++) {
      lastWithSmallerPrefix[shard] =
          prefixes[shard - 1] < prefixes[shard] ? shard - 1 : lastWithSmallerPrefix[shard - 1];
    }
  }

  /** The lower bounds of up to {@code shards} shards of about equal weight. */
  static List<byte[]> chooseBounds(List<Sample> samples, int shards) {
    List<Sample> sorted = new ArrayList<>(samples);
    sorted.sort((one, other) -> Arrays.compareUnsigned(one.key, other.key));
    double weightEach = sorted.stream().mapToDouble(Sample::weight).sum() / shards;
    List<byte[]> bounds = new ArrayList<>();
    bounds.add(new byte[0]);
    double weightBefore = 0;
    for (int i = 1; i < sorted.size() && bounds.size() < shards; i++) {
      weightBefore += sorted.get(i - 1).weight;
      int mismatch = Arrays.mismatch(sorted.get(i - 1).key, sorted.get(i).key);
      if (mismatch >= 0 && weightBefore >= weightEach * bounds.size()) {
        bounds.add(Arrays.copyOf(sorted.get(i).key, mismatch + 1));
      }
    }
    return bounds;
  }

  int shards() {
    return prefixes.length;
  }

  int shardOf(ByteString key) {
    long prefix = prefixOf(key);
    int high = 0;
    for (int left = prefixes.length; left > 1; left -= left >>> 1) {
      // Without a branch, which shuffled keys would mispredict half of the time.
      int half = left >>> 1;
      high += half & (int) ~((prefix - prefixes[high + half]) >> 63);
    }
    int low = prefixes[high] < prefix ? high : lastWithSmallerPrefix[high];
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      if (isAtMost(middle, key)) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  private boolean isAtMost(int shard, ByteString key) {
    byte[] bound = bounds.get(shard);
    return Arrays.compareUnsigned(bound, 0, bound.length, key.array(), 0, key.length()) <= 0;
  }

  private static long prefixOf(ByteString key) {
    return ByteString.prefix(key.array(), 0, key.length()) >>> 1;
  }
}
