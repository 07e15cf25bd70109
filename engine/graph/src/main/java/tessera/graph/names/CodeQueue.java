package tessera.graph.names;

import java.util.Arrays;

/**
 * Lists of a merge's runs by small numbers, from which the list of the greatest number is taken.
 * Adding has no branch that depends on the number. For one thread.
 */
final class CodeQueue {
  /** Ends a list. */
  static final int NONE = 0;

  /** Codes that share a word of the highest level. */
  private static final int TOP_BITS = 18;

  /** By a run, the next in its list. Runs count from 1. */
  private final char[] links;

  private char[] heads = {};

  // A bit for each list that has a run, and two levels of a bit for each word that has a bit.
  private long[] lists = {};
  private long[] words = {};
  private long[] tops = {};

  CodeQueue(int runs) {
    if (runs > Character.MAX_VALUE) {
      throw new IllegalArgumentException("too many runs for one merge: " + runs);
    }
    links = new char[runs + 1];
    grow(1 << 15);
  }

  void add(int code, int run) {
    if (code >= heads.length) {
      grow(code);
    }
    links[run] = heads[code];
    heads[code] = (char) run;
    lists[code >>> 6] |= 1L << code;
    words[code >>> 12] |= 1L << (code >>> 6);
    tops[code >>> TOP_BITS] |= 1L << (code >>> 12);
  }

  /** The greatest code that has a run, or -1. */
  int greatest() {
    int top = tops.length - 1;
    while (tops[top] == 0) {
      if (top-- == 0) {
        return -1;
      }
    }
    int word = top << 6 | highest(tops[top]);
    int list = word << 6 | highest(words[word]);
    return list << 6 | highest(lists[list]);
  }

  /** Removes a code's list, and returns its first run. */
  int take(int code) {
    int first = heads[code];
    heads[code] = NONE;
    long list = lists[code >>> 6] ^= 1L << code;
    long word = words[code >>> 12] ^= isZero(list) << (code >>> 6);
    tops[code >>> TOP_BITS] ^= isZero(word) << (code >>> 12);
    return first;
  }

  /** The run after one in the list that it was last added to. */
  int after(int run) {
    return links[run];
  }

  private void grow(int code) {
    int codes = 2 * Integer.highestOneBit(code);
    heads = Arrays.copyOf(heads, codes);
    lists = Arrays.copyOf(lists, codes >>> 6);
    words = Arrays.copyOf(words, codes >>> 12);
    tops = Arrays.copyOf(tops, Math.max(1, codes >>> TOP_BITS));
  }

  private static int highest(long bits) {
    return Long.SIZE - 1 - Long.numberOfLeadingZeros(bits);
  }

  private static long isZero(long bits) {
    return (long) Long.numberOfLeadingZeros(bits) >>> 6;
  }
}
