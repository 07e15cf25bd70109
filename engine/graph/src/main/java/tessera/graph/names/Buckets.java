package tessera.graph.names;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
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

  /** A cell that is so many times the mean is cut again, although that wastes its forwarding. */
  private static final double MAX_EXCESS = 2.5;

  static final Buckets ONE = new Buckets(List.of(new byte[0]));

  /** For runs that were written without knowing the buckets. */
  static Weighed cut(List<Sample> samples, int wanted, int runs) {
    long all = weightOf(samples);
    double count = Math.min(wanted, Math.max(all / MIN_KEYS_PER_RUN, FEW_BLOCKS) / (runs + 1.0));
    return cut(new byte[0], samples, Math.clamp(all / count, MIN_KEYS, MAX_KEYS), TOLERANCE);
  }

  /** Cells for runs that are yet to be written, which are as even as the samples allow. */
  static Buckets even(List<Sample> samples, int wanted) {
    return cut(new byte[0], samples, Math.max(1, (double) weightOf(samples) / wanted), 0).buckets;
  }

  /** These cells as buckets, but for those that have turned out far too large. */
  Weighed refine(List<Sample> samples) {
    Map<Integer, List<Sample>> byCell =
        samples.stream().collect(Collectors.groupingBy(sample -> of(sample.key)));
    double mean = Math.clamp((double) weightOf(samples) / count(), MIN_KEYS, MAX_KEYS);
    List<byte[]> all = new ArrayList<>();
    LongStream.Builder sizes = LongStream.builder();
    for (int cell = 0; cell < count(); cell++) {
      List<Sample> own = byCell.getOrDefault(cell, List.of());
      if (weightOf(own) > MAX_EXCESS * mean) {
        Weighed parts = cut(lowers.get(cell), own, mean, TOLERANCE);
        all.addAll(parts.buckets.lowers);
        Arrays.stream(parts.keys).forEach(sizes);
      } else {
        all.add(lowers.get(cell));
        sizes.add(weightOf(own));
      }
    }
    return new Weighed(new Buckets(all), sizes.build().toArray());
  }

  private static long weightOf(List<Sample> samples) {
    return samples.stream().mapToLong(Sample::weight).sum();
  }

  /** No sample is below {@code least}. */
  private static Weighed cut(byte[] least, List<Sample> samples, double mean, double tolerance) {
    NavigableMap<byte[], Long> weights = new TreeMap<>(Arrays::compareUnsigned);
    weights.put(least, 0L);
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
    List<byte[]> lowers = new ArrayList<>(List.of(least));
    LongStream.Builder sizes = LongStream.builder();
    int start = 0;
    while (all - before[start] > (1 + tolerance) * mean) {
      int from = firstAbove(before, start, (1 - tolerance) * mean);
      if (from == keys.size()) {
        break;
      }
      int to = firstAbove(before, start, (1 + tolerance) * mean);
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
