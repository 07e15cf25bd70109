package tessera.graph.names;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * Ranges of keys that are about equally costly to merge. They are cut from a sample, as in a sample
 * sort, so the pages of a site meet in one bucket, and a giant site is split among several.
 *
 * @param lowers the least key that each can have; the first is empty
 */
record Buckets(List<byte[]> lowers) {
  /** The beginning of a key, and how many keys it stands for. */
  record Sample(byte[] key, long weight) {}

  /** Fewer keys are not worth the requests that another bucket makes. */
  private static final int MIN_KEYS = 1 << 6;

  /** More would make a task long, and its index large. */
  private static final int MAX_KEYS = 1 << 25;

  /** Threads claim buckets one at a time, so that a slow machine merges fewer. */
  private static final int PER_THREAD = 4;

  /** Each bucket reads from every run, so beyond so many a thread gets only two. */
  private static final int MANY = 2048;

  static Buckets cut(List<Sample> samples, int threads) {
    long keys = samples.stream().mapToLong(Sample::weight).sum();
    int count = threads * Math.clamp(MANY / threads, 2, PER_THREAD);
    double keysEach = Math.clamp((double) keys / count, MIN_KEYS, MAX_KEYS);
    List<byte[]> lowers = new ArrayList<>(List.of(new byte[0]));
    long passed = 0;
    Comparator<Sample> byKey = Comparator.comparing(Sample::key, Arrays::compareUnsigned);
    for (Sample sample : samples.stream().sorted(byKey).toList()) {
      boolean full = passed + sample.weight() / 2.0 >= keysEach * lowers.size();
      if (full && Arrays.compareUnsigned(sample.key(), lowers.getLast()) > 0) {
        lowers.add(sample.key());
      }
      passed += sample.weight();
    }
    return new Buckets(lowers);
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
