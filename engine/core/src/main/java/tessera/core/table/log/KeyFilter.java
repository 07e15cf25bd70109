package tessera.core.table.log;

import tessera.api.Partitioner;
import tessera.core.table.primitive.LongList;

/**
 * A Bloom filter over {@link LogMap#hash}es, with all of a key's bits in one cache line (Putze,
 * Sanders and Singler, 2007). It lets about one absent key in a hundred through. Filters are saved,
 * so neither this nor that hash may change.
 */
final class KeyFilter {
  static final int LINE_LONGS = 8;

  private static final int BITS_PER_KEY = 10;
  private static final int PROBES = 6;
  private static final int PROBE_BITS = 9;

  private KeyFilter() {}

  /** It is empty if there are no keys. */
  static long[] of(LongList hashes) {
    long lines = Math.ceilDiv((long) hashes.size() * BITS_PER_KEY, LINE_LONGS * Long.SIZE);
    long[] filter = new long[Math.toIntExact(lines * LINE_LONGS)];
    for (int key = 0; key < hashes.size(); key++) {
      int line = lineOf(filter, hashes.get(key));
      long bits = Partitioner.mix(hashes.get(key));
      for (int i = 0; i < PROBES; i++, bits >>>= PROBE_BITS) {
        filter[line + wordOf(bits)] |= 1L << bits;
      }
    }
    return filter;
  }

  static boolean mayHave(long[] filter, long hash) {
    if (filter.length == 0) {
      return false;
    }
    int line = lineOf(filter, hash);
    long bits = Partitioner.mix(hash);
    long all = 1;
    for (int i = 0; i < PROBES; i++, bits >>>= PROBE_BITS) {
      all &= filter[line + wordOf(bits)] >>> bits;
    }
    return all != 0;
  }

  private static int lineOf(long[] filter, long hash) {
    return (int) Math.unsignedMultiplyHigh(hash, filter.length / LINE_LONGS) * LINE_LONGS;
  }

  private static int wordOf(long bits) {
    return (int) (bits >>> 6) & (LINE_LONGS - 1);
  }
}
