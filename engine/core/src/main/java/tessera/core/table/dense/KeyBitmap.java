package tessera.core.table.dense;

/**
 * Finds the indexes of keys that fill much of their range, by a rank query on a bitmap. At two bits
 * for each number of the range it stays in the cache, where a search of the keys would not.
 */
final class KeyBitmap {
  private static final int MAX_RANGE_PER_KEY = 16;

  private final long firstKey;

  /**
   * For each 32 numbers: which are keys, and in the upper half how many keys come before. The last
   * word has no keys, and stands for all numbers outside the range.
   */
  private final long[] words;

  /** Whether so many keys are dense enough, given the last less the first. */
  static boolean suits(int count, long span) {
    return span >= 0 && span < (long) MAX_RANGE_PER_KEY * count;
  }

  KeyBitmap(DenseKeys keys) {
    firstKey = keys.id(0);
    words = new long[(int) ((keys.id(keys.count() - 1) - firstKey) >>> 5) + 2];
    for (int index = 0; index < keys.count(); index++) {
      long offset = keys.id(index) - firstKey;
      int word = (int) (offset >>> 5);
      words[word] |= (words[word] == 0 ? (long) index << Integer.SIZE : 0) | 1L << (offset & 31);
    }
  }

  /** As {@link DenseKeys#indexesOf}, without a branch. */
  void indexesOf(long[] keys, int count, int[] indexes) {
    for (int i = 0; i < count; i++) {
      long offset = keys[i] - firstKey;
      long word = words[(int) Math.min(offset >>> 5, words.length - 1)];
      // The key's own bit becomes the sign, and the bits of later keys drop out.
      int upToKey = (int) word << (31 - ((int) offset & 31));
      indexes[i] = ((int) (word >>> Integer.SIZE) + Integer.bitCount(upToKey) - 1) | ~upToKey >> 31;
    }
  }
}
