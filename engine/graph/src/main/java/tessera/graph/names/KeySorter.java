package tessera.graph.names;

import java.util.Arrays;
import tessera.formats.records.ShortStrings;

/**
 * Sorts distinct keys by their unsigned bytes, with a most-significant-digit string sort. A digit
 * is as many bytes as fit in a long beside the key's position, so each level reads every key once
 * and sorts plain numbers. The digit that tells two neighbours apart also says how long a prefix
 * they share. One thread uses an instance many times.
 */
final class KeySorter {
  /** Takes the keys in order, each while it is still in the cache. */
  interface Visitor {
    /** Takes a key that shares a prefix of so many bytes with the one before. */
    void visit(int start, int end, int shared);
  }

  /** For how many of a digit's bytes the key has: a key sorts before its extensions. */
  private static final int LENGTH_BITS = 3;

  /** So many keys are brought into the cache together, and then sorted and visited there. */
  private static final int CACHED_KEYS = 512;

  /** Each key's start in the high half, and its length in the low one. */
  private long[] keys = {};

  private long[] digits = {};

  /** By position: what the key shares with the one before, or with all others of its group. */
  private char[] shared = {};

  private int count;

  /** Unsorted groups of keys, each as its end and then its start. The least is on top. */
  private int[] stack = {};

  private int height;
  private byte[] text = {};
  private final DigitSort digitSort = new DigitSort();

  /** Keeps the loads that warm the cache from being optimised away. */
  @SuppressWarnings("UnusedVariable")
  private int touched;

  /** Begins a sort of so many keys of a padded array. */
  void begin(byte[] bytes, int size) {
    if (keys.length < size) {
      keys = new long[size + size / 8];
      digits = new long[keys.length];
      shared = new char[keys.length];
      stack = new int[keys.length + 2];
    }
    text = bytes;
    count = 0;
  }

  void add(int start, int end) {
    keys[count++] = (long) start << Integer.SIZE | (end - start);
  }

  /** Depth first, but not by recursion: keys of 16 KiB would be thousands of calls deep. */
  void sort(Visitor visitor) {
    height = 0;
    Arrays.fill(shared, 0, Math.min(count, 2), (char) 0);
    if (count > 1) {
      sortGroup(0, count);
    }
    for (int from = 0; from < count; ) {
      int to = Math.min(count, from + CACHED_KEYS);
      // Whole groups, up to the next that is too large for the cache.
      for (int top = height; top > 0 && stack[top - 1] < to; top -= 2) {
        boolean large = stack[top - 2] - stack[top - 1] > CACHED_KEYS;
        to = large ? stack[top - 1] : Math.max(to, stack[top - 2]);
      }
      if (to == from) {
        sortLeastGroup();
      } else {
        prefetch(from, to);
        sortGroupsBefore(to);
        visit(from, to, visitor);
        from = to;
      }
    }
  }

  private void prefetch(int from, int to) {
    int sum = 0;
    for (int i = from; i < to; i++) {
      int start = startOf(keys[i]);
      sum += text[start] + text[start + (int) keys[i] / 2] + text[start + (int) keys[i]];
    }
    touched = sum;
  }

  private void visit(int from, int to, Visitor visitor) {
    for (int i = from; i < to; i++) {
      visitor.visit(startOf(keys[i]), startOf(keys[i]) + (int) keys[i], shared[i]);
    }
  }

  private void sortGroupsBefore(int end) {
    while (height > 0 && stack[height - 1] < end) {
      sortLeastGroup();
    }
  }

  private void sortLeastGroup() {
    height -= 2;
    sortGroup(stack[height + 1], stack[height]);
  }

  /** Sorts by the first digit in which any keys differ, and leaves the ties on the stack. */
  private void sortGroup(int from, int to) {
    int depth = shared[from + 1];
    if (to - from == 2) {
      sortPair(from, depth);
      return;
    }
    int positionBits = Integer.SIZE - Integer.numberOfLeadingZeros(to - from - 1);
    int digitBytes = (Long.SIZE - 1 - LENGTH_BITS - positionBits) / Byte.SIZE;
    while (readDigits(from, to, depth, digitBytes, positionBits) >>> positionBits == 0) {
      depth += digitBytes;
    }
    digitSort.sort(digits, from, to, positionBits);
    findTies(from, to, depth, positionBits);
    System.arraycopy(digits, from, keys, from, to - from);
  }

  /** Returns the bits in which any two differ. It has no branch, so its cache misses overlap. */
  private long readDigits(int from, int to, int depth, int digitBytes, int positionBits) {
    long any = 0;
    long all = -1;
    for (int i = from; i < to; i++) {
      int length = Math.min(digitBytes, (int) keys[i] - depth);
      long bytes = ByteString.prefix(text, startOf(keys[i]) + depth, length);
      long digit = bytes >>> 1 | (long) length << positionBits | (i - from);
      digits[i] = digit;
      any |= digit;
      all &= digit;
    }
    return any ^ all;
  }

  /**
   * Notes what sorted digits share, pushes the groups of equal ones, and replaces each by its key.
   * Without a branch: a bound is written every time, and kept where a tie begins or ends.
   */
  private void findTies(int from, int to, int depth, int positionBits) {
    int positionMask = (1 << positionBits) - 1;
    int top = height;
    int wasTied = 0;
    long digit = digits[to - 1];
    for (int i = to - 1; i > from; i--) {
      long before = digits[i - 1];
      int equalBytes = (Long.numberOfLeadingZeros(before ^ digit) - 1) >>> 3;
      int length = (int) (before >>> positionBits) & ((1 << LENGTH_BITS) - 1);
      shared[i] = (char) (depth + Math.min(equalBytes, length));
      int tied = (int) ((((before ^ digit) >>> positionBits) - 1) >>> 63);
      stack[top] = i + tied;
      top += tied ^ wasTied;
      wasTied = tied;
      digits[i] = keys[from + ((int) digit & positionMask)];
      digit = before;
    }
    digits[from] = keys[from + ((int) digit & positionMask)];
    stack[top] = from;
    height = top + wasTied;
  }

  private void sortPair(int at, int depth) {
    long one = keys[at];
    long other = keys[at + 1];
    int common = Math.min((int) one, (int) other);
    int equal =
        depth
            + ShortStrings.shared(
                text, startOf(one) + depth, text, startOf(other) + depth, common - depth);
    int order =
        equal == common
            ? (int) other - (int) one
            : Byte.compareUnsigned(text[startOf(other) + equal], text[startOf(one) + equal]);
    long swap = (one ^ other) & (order >> 31);
    keys[at] = one ^ swap;
    keys[at + 1] = other ^ swap;
    shared[at + 1] = (char) equal;
  }

  private static int startOf(long key) {
    return (int) (key >>> Integer.SIZE);
  }
}
