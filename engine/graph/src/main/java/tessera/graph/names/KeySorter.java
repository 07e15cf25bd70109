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

  /** The first digits of so many keys are read together, soon after the keys were written. */
  private static final int FRESH_KEYS = 128;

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

  private int count;
  private byte[] text = {};
  private final RangeSorter inCache = new RangeSorter();

  /** Begins a sort of so many keys of a padded array. */
  void begin(byte[] bytes, int size) {
    if (keys.length < size) {
      keys = new long[size + size / 8];
      digits = new long[keys.length];
    }
    text = bytes;
    count = 0;
  }

  void add(int start, int end) {
    keys[count++] = (long) start << Integer.SIZE | (end - start);
    if (count % FRESH_KEYS == 0) {
      readDigits(count - FRESH_KEYS, count, 0);
    }
  }

  /**
   * Depth first, but not by recursion: keys of 16 KiB would be thousands of calls deep.
   *
   * @param seed chooses the pivots, so that no input can have them all be bad
   */
  void sort(long seed, Visitor visitor) {
    readDigits(count - count % FRESH_KEYS, count, 0);
    inCache.begin(text);
    SplittableRandom random = new SplittableRandom(seed);
    Deque<Range> unsorted = new ArrayDeque<>(List.of(new Range(0, count, 0, 0)));
    while (!unsorted.isEmpty()) {
      Range range = unsorted.pop();
      if (range.to - range.from > RangeSorter.MAX_KEYS) {
        divide(range, pivotOf(range, random), unsorted);
      } else if (range.to > range.from) {
        inCache.sort(keys, range.from, range.to, sharedIn(range), visitor);
      }
    }
  }

  static int startOf(long key) {
    return (int) (key >>> Integer.SIZE);
  }

  private long pivotOf(Range range, SplittableRandom random) {
    return DigitSort.median(
        digits[random.nextInt(range.from, range.to)],
        digits[random.nextInt(range.from, range.to)],
        digits[random.nextInt(range.from, range.to)]);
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
      long digit = digits[i];
      long key = keys[i];
      digits[i] = digits[end];
      keys[i] = keys[end];
      digits[end] = digit;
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
      digits[i] = ByteString.prefix(text, startOf(keys[i]) + depth, length) >>> 1 | length;
      any |= digits[i];
      all &= digits[i];
    }
    return any != all;
  }

  /** How many bytes its keys share, as far as their digits tell. */
  private int sharedIn(Range range) {
    long differing = 0;
    int shortest = DIGIT_BYTES;
    for (int i = range.from; i < range.to; i++) {
      differing |= digits[i] ^ digits[range.from];
      shortest = Math.min(shortest, (int) digits[i] & DIGIT_BYTES);
    }
    return range.depth + Math.min(shortest, (Long.numberOfLeadingZeros(differing) - 1) / Byte.SIZE);
  }
}
