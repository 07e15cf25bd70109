package tessera.graph.names;

import java.util.Arrays;

/**
 * Sorts distinct keys by their unsigned bytes, with a most-significant-digit string sort. A digit
 * is as many bytes as fit in a long beside the key's position, so each level reads every key once
 * and sorts plain numbers. One thread uses an instance many times.
 */
final class KeySorter {
  /** Takes the keys in order, each while it is still in the cache. */
  interface Visitor {
    void visit(int start, int end);
  }

  /** For how many of a digit's bytes the key has: a key sorts before its extensions. */
  private static final int LENGTH_BITS = 3;

  /** Fewer keys are sorted by comparing them whole. */
  private static final int MIN_GROUP = 4;

  /** Each key's start in the high half, and its length in the low one. */
  private long[] keys = {};

  private long[] scratch = {};
  private long[] digits = {};
  private int count;

  /** Unsorted groups of keys, as triples: from, to, and how many bytes they are known to share. */
  private int[] stack = new int[3];

  private int height;
  private byte[] text = {};

  /** Begins a sort of so many keys of a padded array. */
  void begin(byte[] bytes, int size) {
    if (keys.length < size) {
      keys = new long[size + size / 8];
      scratch = new long[keys.length];
      digits = new long[keys.length];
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
    settle(0, count, 0);
    int visited = 0;
    while (height > 0) {
      height -= 3;
      visited = visit(visited, stack[height], visitor);
      sortByDigit(stack[height], stack[height + 1], stack[height + 2]);
    }
    visit(visited, count, visitor);
  }

  private int visit(int from, int to, Visitor visitor) {
    for (int i = from; i < to; i++) {
      visitor.visit(startOf(keys[i]), startOf(keys[i]) + (int) keys[i]);
    }
    return to;
  }

  private void sortByDigit(int from, int to, int known) {
    int positionBits = Integer.SIZE - Integer.numberOfLeadingZeros(to - from - 1);
    int digitBytes = (Long.SIZE - LENGTH_BITS - positionBits) / Byte.SIZE;
    int depth = known;
    while (readDigits(from, to, depth, digitBytes, positionBits) >>> positionBits == 0) {
      depth += digitBytes;
    }
    Arrays.sort(digits, from, to);
    permute(from, to, positionBits);
    // Backwards, so that the least group ends up on top.
    for (int i = to - 1, tieEnd = to; i >= from; i--) {
      if (i == from || (digits[i] ^ digits[i - 1]) >>> positionBits != 0) {
        settle(i, tieEnd, depth + digitBytes);
        tieEnd = i;
      }
    }
  }

  /** Returns the bits in which any two differ. It has no branch, so its cache misses overlap. */
  private long readDigits(int from, int to, int depth, int digitBytes, int positionBits) {
    long any = 0;
    long all = -1;
    for (int i = from; i < to; i++) {
      int length = Math.min(digitBytes, (int) keys[i] - depth);
      long bytes = ByteString.prefix(text, startOf(keys[i]) + depth, length);
      long digit = (bytes ^ Long.MIN_VALUE) | (long) length << positionBits | (i - from);
      digits[i] = digit;
      any |= digit;
      all &= digit;
    }
    return any ^ all;
  }

  private void permute(int from, int to, int positionBits) {
    System.arraycopy(keys, from, scratch, from, to - from);
    for (int i = from; i < to; i++) {
      keys[i] = scratch[from + (int) (digits[i] & ((1L << positionBits) - 1))];
    }
  }

  /** Sorts a small group at once, and leaves a large one for later. */
  private void settle(int from, int to, int known) {
    if (to - from >= MIN_GROUP) {
      if (height == stack.length) {
        stack = Arrays.copyOf(stack, 2 * height);
      }
      stack[height++] = from;
      stack[height++] = to;
      stack[height++] = known;
      return;
    }
    for (int i = from + 1; i < to; i++) {
      long key = keys[i];
      int at = i;
      for (; at > from && isBelow(key, keys[at - 1], known); at--) {
        keys[at] = keys[at - 1];
      }
      keys[at] = key;
    }
  }

  private boolean isBelow(long one, long other, int known) {
    int first = startOf(one);
    int second = startOf(other);
    int common = Math.min((int) one, (int) other);
    int at = known + ByteString.shared(text, first + known, text, second + known, common - known);
    return at == common
        ? (int) one < (int) other
        : Byte.compareUnsigned(text[first + at], text[second + at]) < 0;
  }

  private static int startOf(long key) {
    return (int) (key >>> Integer.SIZE);
  }
}
