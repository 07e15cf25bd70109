package tessera.graph.names;

import tessera.formats.records.ShortStrings;

/**
 * Sorts one ascending range of a {@link KeySorter} after another, with a most-significant-digit
 * string sort. Here a digit is as many bytes as fit in a long beside the key's position, so each
 * level reads every key once and sorts plain numbers. The digit that tells two neighbours apart
 * also says how long a prefix they share.
 */
final class RangeSorter {
  /** So many keys are brought into the cache together, and then sorted and visited there. */
  static final int MAX_KEYS = 1024;

  /** For how many of a digit's bytes the key has: a key sorts before its extensions. */
  private static final int LENGTH_BITS = 3;

  private final long[] keys = new long[MAX_KEYS];
  private final long[] digits = new long[MAX_KEYS];

  /** By position: what the key shares with the one before, or with all others of its group. */
  private final char[] shared = new char[MAX_KEYS];

  /** Unsorted groups of keys, each as its end and then its start. */
  private final int[] stack = new int[MAX_KEYS + 2];

  private final DigitSort digitSort = new DigitSort();
  private int height;
  private byte[] text = {};
  private long lastKey;

  /** Keeps the loads that warm the cache from being optimised away. */
  @SuppressWarnings("UnusedVariable")
  private int touched;

  void begin(byte[] bytes) {
    text = bytes;
    lastKey = 0;
  }

  /** Visits one or more keys that share so many bytes. */
  void sort(long[] all, int from, int to, int depth, KeySorter.Visitor visitor) {
    int count = to - from;
    System.arraycopy(all, from, keys, 0, count);
    prefetch(count);
    height = 0;
    if (count > 1) {
      shared[1] = (char) depth;
      sortGroup(0, count);
    }
    while (height > 0) {
      height -= 2;
      sortGroup(stack[height + 1], stack[height]);
    }
    int common = Math.min((int) lastKey, (int) keys[0]);
    shared[0] =
        (char)
            ShortStrings.shared(
                text, KeySorter.startOf(lastKey), text, KeySorter.startOf(keys[0]), common);
    lastKey = keys[count - 1];
    visit(count, visitor);
  }

  private void prefetch(int count) {
    int sum = 0;
    for (int i = 0; i < count; i++) {
      int start = KeySorter.startOf(keys[i]);
      sum += text[start] + text[start + (int) keys[i] / 2] + text[start + (int) keys[i]];
    }
    touched = sum;
  }

  private void visit(int count, KeySorter.Visitor visitor) {
    for (int i = 0; i < count; i++) {
      int start = KeySorter.startOf(keys[i]);
      visitor.visit(start, start + (int) keys[i], shared[i]);
    }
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
      long bytes = ByteString.prefix(text, KeySorter.startOf(keys[i]) + depth, length);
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
                text,
                KeySorter.startOf(one) + depth,
                text,
                KeySorter.startOf(other) + depth,
                common - depth);
    int order =
        equal == common
            ? (int) other - (int) one
            : Byte.compareUnsigned(
                text[KeySorter.startOf(other) + equal], text[KeySorter.startOf(one) + equal]);
    long swap = (one ^ other) & (order >> 31);
    keys[at] = one ^ swap;
    keys[at + 1] = other ^ swap;
    shared[at + 1] = (char) equal;
  }
}
