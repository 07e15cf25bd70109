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
  private final char[] shared = new char[MAX_KEYS + 1];

  /** Unsorted groups of keys, each as its end and then its start. */
  private final int[] stack = new int[MAX_KEYS + 2];

  private final DigitSort digitSort = new DigitSort();
  private final int[] rangeStarts = new int[MAX_KEYS + 1];
  private int ranges;
  private int count;
  private KeySorter.Visitor visitor = (_, _, _) -> {};
  private int height;
  private byte[] text = {};
  private long lastKey;

  /** Keeps the loads that warm the cache from being optimised away. */
  @SuppressWarnings("UnusedVariable")
  private int touched;

  void begin(byte[] bytes, KeySorter.Visitor next) {
    text = bytes;
    visitor = next;
    lastKey = 0;
    count = 0;
    ranges = 0;
  }

  /** Takes keys that share so many bytes, and are above all earlier ones. */
  void add(long[] all, int from, int to, int depth) {
    if (count + to - from > MAX_KEYS) {
      flush();
    }
    if (to > from) {
      System.arraycopy(all, from, keys, count, to - from);
      shared[count + 1] = (char) depth;
      rangeStarts[ranges++] = count;
      count += to - from;
    }
  }

  /** Visits the keys that it holds. */
  void flush() {
    prefetch();
    height = 0;
    rangeStarts[ranges] = count;
    for (int range = ranges - 1; range >= 0; range--) {
      stack[height] = rangeStarts[range + 1];
      stack[height + 1] = rangeStarts[range];
      height += (rangeStarts[range] + 1 - rangeStarts[range + 1]) >>> 31 << 1;
    }
    while (height > 0) {
      height -= 2;
      sortGroup(stack[height + 1], stack[height]);
    }
    joinRanges();
    visit();
    count = 0;
    ranges = 0;
  }

  private void joinRanges() {
    for (int range = 0; range < ranges; range++) {
      long first = keys[rangeStarts[range]];
      int common = Math.min((int) lastKey, (int) first);
      shared[rangeStarts[range]] =
          (char)
              ShortStrings.shared(
                  text, KeySorter.startOf(lastKey), text, KeySorter.startOf(first), common);
      lastKey = keys[rangeStarts[range + 1] - 1];
    }
  }

  private void prefetch() {
    int sum = 0;
    for (int i = 0; i < count; i++) {
      int start = KeySorter.startOf(keys[i]);
      sum += text[start] + text[start + (int) keys[i] / 2] + text[start + (int) keys[i]];
    }
    touched = sum;
  }

  private void visit() {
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
