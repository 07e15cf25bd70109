package tessera.graph.names;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.LongStream;
import tessera.graph.ids.Bits;

/**
 * Ranges of keys that are about equally costly to merge. They are cut from a sample, as in a sample
 * sort, so the pages of a site meet in one bucket, and a giant site is split among several.
 *
 * @param lowers the least key that each can have; the first is empty
 */
record Buckets(List<byte[]> lowers) {
  /** The beginning of a key, and how many keys it stands for. */
  record Sample(byte[] key, long weight) {}

  /** Buckets, and about how many keys the runs have in each. */
  record Weighed(Buckets buckets, long[] keys) {}

  /** Fewer keys are not worth the requests that another bucket makes. */
  private static final int MIN_KEYS = 1 << 6;

  /** More would make a task long, and its index large. */
  private static final int MAX_KEYS = 1 << 24;

  /**
   * A bucket fetches a block of every run. Unless those blocks are few anyway, it must find so many
   * keys in each, so that the work grows with the input and not with the square of the cluster.
   */
  private static final int MIN_KEYS_PER_RUN = 32;

  private static final int FEW_BLOCKS = 1 << 13;

  /** A bucket may miss the mean by this share of it, so as to end at one of the {@link Cuts}. */
  private static final double TOLERANCE = 0.6;

  static Weighed cut(List<Sample> samples, int wanted, int runs) {
    NavigableMap<byte[], Long> weights = new TreeMap<>(Arrays::compareUnsigned);
    weights.put(new byte[0], 0L);
    samples.forEach(sample -> weights.merge(sample.key, sample.weight, Long::sum));
    List<byte[]> keys = List.copyOf(weights.keySet());
    long[] before = new long[keys.size() + 1];
    int[] depths = new int[keys.size()];
    int at = 0;
    for (long weight : weights.values()) {
      depths[at] = at == 0 ? 0 : depthBetween(keys.get(at - 1), keys.get(at));
      before[at + 1] = before[at] + weight;
      at++;
    }
    long all = before[keys.size()];
    double count = Math.min(wanted, Math.max(all / MIN_KEYS_PER_RUN, FEW_BLOCKS) / (runs + 1.0));
    double mean = Math.clamp(all / count, MIN_KEYS, MAX_KEYS);

    List<byte[]> lowers = new ArrayList<>(List.of(new byte[0]));
    LongStream.Builder sizes = LongStream.builder();
    int start = 0;
    while (all - before[start] > (1 + TOLERANCE) * mean) {
      int from = firstAbove(before, start, (1 - TOLERANCE) * mean);
      if (from == keys.size()) {
        break;
      }
      int to = firstAbove(before, start, (1 + TOLERANCE) * mean);
      int end = Cuts.shallowest(depths, from, Math.max(from + 1, to));
      byte[] lower = Arrays.copyOf(keys.get(end), Cuts.shared(depths[end]) + 1);
      lower[lower.length - 1] = Cuts.lastByte(depths[end], lower[lower.length - 1]);
      lowers.add(lower);
      sizes.add(before[end] - before[start]);
      start = end;
    }
    return new Weighed(new Buckets(lowers), sizes.add(all - before[start]).build().toArray());
  }

  private static int firstAbove(long[] before, int start, double keys) {
    return Bits.firstAbove(before, start, before.length, before[start] + (long) keys);
  }

  private static int depthBetween(byte[] lesser, byte[] greater) {
    int shared = Arrays.mismatch(lesser, greater);
    return Cuts.depth(shared, Cuts.byteAt(lesser, shared, lesser.length), greater[shared] & 0xff);
  }

  int count() {
    return lowers.size();
  }

  KeyRange range(int bucket) {
    return new KeyRange(
        lowers.get(bucket), bucket + 1 < count() ? lowers.get(bucket + 1) : new byte[0]);
  }

  int of(byte[] key) {
    int found = Collections.binarySearch(lowers, key, Arrays::compareUnsigned);
    return found >= 0 ? found : -found - 2;
  }
}
