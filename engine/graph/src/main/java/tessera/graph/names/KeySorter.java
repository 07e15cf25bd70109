package tessera.graph.names;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Sorts distinct keys by their unsigned bytes. A multikey quicksort (Bentley and Sedgewick, 1997)
 * divides them by <em>digits</em> of seven bytes that it keeps beside them, so it seldom reads a
 * key. Each <em>range</em> that fits the processor's cache is then brought there, and sorted by a
 * {@link RangeSorter}. One thread uses an instance many times.
 */
final class KeySorter {
  /** Takes the keys in order, each while it is still in the cache. */
  interface Visitor {
    /** Takes a key that shares a prefix of so many bytes with the one before. */
    void visit(int start, int end, int shared);
  }

  private static final int DIGIT_BYTES = 7;

  /**
   * Keys that are in no order among themselves.
   *
   * @param depth they share so many bytes, and their digits are of those that follow
   * @param floor no digit is less
   */
  private record Range(int from, int to, int depth, long floor) {}

  /** Each key's start in the high half, and its length in the low one. */
  private long[] keys = {};

  /**
   * The lowest bits say how many of its bytes a key has, so that it sorts before its extensions.
   */
  private long[] digits = {};

  /** The place of the key that the first digit is of. */
  private int firstOfDigits;

  private int count;
  private byte[] text = {};
  private final RangeSorter inCache = new RangeSorter();

  /** Begins a sort of so many keys of a padded array. */
  void begin(byte[] bytes, int size) {
    if (keys.length < size) {
      keys = new long[size + size / 8];
    }
    text = bytes;
    count = 0;
  }

  void add(int start, int end) {
    keys[count++] = keyOf(start, end);
  }

  /** Sets a key for {@link #sortGroups}. */
  void put(int place, long key) {
    keys[place] = key;
  }

  /**
   * @param seed chooses the pivots, so that no input can have them all be bad
   */
  void sort(long seed, Visitor visitor) {
    sortGroups(new int[] {count}, new char[1], seed, visitor);
  }

  /**
   * The same for keys that are in ascending groups already.
   *
   * @param ends the place after each group's last key
   * @param depths a group's keys share so many bytes
   */
  void sortGroups(int[] ends, char[] depths, long seed, Visitor visitor) {
    inCache.begin(text, visitor);
    SplittableRandom random = new SplittableRandom(seed);
    for (int group = 0, from = 0; group < ends.length; from = ends[group++]) {
      if (ends[group] - from > RangeSorter.MAX_KEYS) {
        sortLarge(from, ends[group], depths[group], random);
      } else {
        inCache.add(keys, from, ends[group], depths[group]);
      }
    }
    inCache.flush();
  }

  /** Depth first, but not by recursion: keys of 16 KiB would be thousands of calls deep. */
  private void sortLarge(int from, int to, int depth, SplittableRandom random) {
    digits = digits.length < to - from ? new long[to - from + (to - from) / 8] : digits;
    firstOfDigits = from;
    Deque<Range> unsorted = new ArrayDeque<>(List.of(descend(from, to, depth)));
    while (!unsorted.isEmpty()) {
      Range range = unsorted.pop();
      if (range.to - range.from > RangeSorter.MAX_KEYS) {
        divide(range, pivotOf(range, random), unsorted);
      } else if (range.to > range.from) {
        inCache.add(keys, range.from, range.to, sharedIn(range));
      }
    }
  }

  static long keyOf(int start, int end) {
    return (long) start << Integer.SIZE | (end - start);
  }

  static int startOf(long key) {
    return (int) (key >>> Integer.SIZE);
  }

  private long pivotOf(Range range, SplittableRandom random) {
    return DigitSort.median(
        digits[random.nextInt(range.from, range.to) - firstOfDigits],
        digits[random.nextInt(range.from, range.to) - firstOfDigits],
        digits[random.nextInt(range.from, range.to) - firstOfDigits]);
  }

  private void divide(Range range, long pivot, Deque<Range> unsorted) {
    boolean least = pivot == range.floor;
    int middle = partition(range.from, range.to, least ? pivot + 1 : pivot);
    unsorted.push(new Range(middle, range.to, range.depth, pivot));
    if (least && middle - range.from > 1) {
      unsorted.push(descend(range.from, middle, range.depth + DIGIT_BYTES));
    } else {
      unsorted.push(new Range(range.from, middle, range.depth, range.floor));
    }
  }

  /** Reads the next digits that differ. The pages of a large site share several. */
  private Range descend(int from, int to, int shared) {
    int depth = shared;
    while (!readDigits(from, to, depth)) {
      depth += DIGIT_BYTES;
    }
    return new Range(from, to, depth, 0);
  }

  /** As in {@link DigitSort}, but each key moves with its digit. */
  private int partition(int from, int to, long pivot) {
    int end = from;
    for (int i = from; i < to; i++) {
      long digit = digits[i - firstOfDigits];
      long key = keys[i];
      digits[i - firstOfDigits] = digits[end - firstOfDigits];
      keys[i] = keys[end];
      digits[end - firstOfDigits] = digit;
      keys[end] = key;
      end += DigitSort.isBelow(digit, pivot);
    }
    return end;
  }

  /** Returns whether any two differ. It has no branch, so its cache misses overlap. */
  private boolean readDigits(int from, int to, int depth) {
    long any = 0;
    long all = -1;
    for (int i = from; i < to; i++) {
      int length = Math.min(DIGIT_BYTES, (int) keys[i] - depth);
      digits[i - firstOfDigits] =
          ByteString.prefix(text, startOf(keys[i]) + depth, length) >>> 1 | length;
      any |= digits[i - firstOfDigits];
      all &= digits[i - firstOfDigits];
    }
    return any != all;
  }

  /** How many bytes its keys share, as far as their digits tell. */
  private int sharedIn(Range range) {
    long differing = 0;
    int shortest = DIGIT_BYTES;
    for (int i = range.from; i < range.to; i++) {
      differing |= digits[i - firstOfDigits] ^ digits[range.from - firstOfDigits];
      shortest = Math.min(shortest, (int) digits[i - firstOfDigits] & DIGIT_BYTES);
    }
    return range.depth + Math.min(shortest, (Long.numberOfLeadingZeros(differing) - 1) / Byte.SIZE);
  }
}
