package tessera.core.table.mail;

import java.util.Arrays;

/**
 * Sorts messages in place by all their columns, most significant digit first. A range that exceeds
 * the processor's cache is cut into a few hundred that do not. A smaller one is ordered by a digit
 * with about as many values as it has messages, which leaves little for an insertion sort to do.
 */
public final class MessageSort {
  private static final int MAX_INSERTION_SORTED = 12;
  private static final int MAX_CACHED_LONGS = 1 << 16;
  private static final int UNCACHED_DIGIT_BITS = 8;

  private final int stride;
  private final long[] held;
  private long[] scratch = {};
  private int[] ends = {};

  /** Triples of a range that is yet to be sorted, and a column before which it is all equal. */
  private int[] waiting = new int[48];

  private int waitingLength;

  /** For messages of so many longs. One thread may use it many times. */
  public MessageSort(int stride) {
    this.stride = stride;
    held = new long[stride];
  }

  /** Sorts the messages in a range of longs, as unsigned numbers. */
  public void sort(long[] messages, int from, int to) {
    if (to - from <= MAX_INSERTION_SORTED * stride) {
      insertionSort(messages, from, to, 0);
    } else if (!isSorted(messages, from, to)) {
      waitingLength = 0;
      split(messages, from, to, 0);
      while (waitingLength > 0) {
        waitingLength -= 3;
        int at = waitingLength;
        split(messages, waiting[at], waiting[at + 1], waiting[at + 2]);
      }
    }
  }

  /** Whether the message at one place comes before that at another, by so many longs. */
  static boolean precedes(long[] one, int at, long[] other, int otherAt, int longs) {
    int i = 0;
    while (one[at + i] == other[otherAt + i] && i < longs - 1) {
      i++;
    }
    return Long.compareUnsigned(one[at + i], other[otherAt + i]) < 0;
  }

  private boolean isSorted(long[] messages, int from, int to) {
    int at = from + stride;
    while (at < to && !precedes(messages, at, messages, at - stride, stride)) {
      at += stride;
    }
    return at >= to;
  }

  private void split(long[] messages, int from, int to, int column) {
    long least = Long.MAX_VALUE;
    long most = Long.MIN_VALUE;
    for (int at = from + column; at < to; at += stride) {
      least = Math.min(least, messages[at] ^ Long.MIN_VALUE);
      most = Math.max(most, messages[at] ^ Long.MIN_VALUE);
    }
    int bits = Long.SIZE - Long.numberOfLeadingZeros(most - least);
    if (bits == 0) {
      postpone(from, to, column + 1);
      return;
    }
    int countBits = Integer.SIZE - Integer.numberOfLeadingZeros((to - from) / stride);
    int digitBits =
        Math.min(bits, to - from > MAX_CACHED_LONGS ? UNCACHED_DIGIT_BITS : countBits + 1);
    int shift = bits - digitBits;
    int digits = 1 << digitBits;
    least ^= Long.MIN_VALUE;
    int longest = findStarts(messages, from + column, to, least, shift, digits);
    scatter(messages, from, to, column, least, shift);
    int undecided = shift == 0 ? column + 1 : column;
    int small = from;
    int limit = MAX_INSERTION_SORTED * stride;
    for (int digit = 0, start = 0; longest > limit && digit < digits; start = ends[digit++]) {
      if (ends[digit] - start > limit) {
        insertionSort(messages, small, from + start, column);
        small = from + ends[digit];
        postpone(from + start, small, undecided);
      }
    }
    insertionSort(messages, small, to, column);
  }

  private void postpone(int from, int to, int column) {
    if (column < stride) {
      if (waitingLength == waiting.length) {
        waiting = Arrays.copyOf(waiting, 2 * waitingLength);
      }
      waiting[waitingLength++] = from;
      waiting[waitingLength++] = to;
      waiting[waitingLength++] = column;
    }
  }

  /** Sets {@link #ends} to where each digit starts, and returns the most longs that any has. */
  private int findStarts(long[] values, int from, int to, long least, int shift, int digits) {
    ends = ends.length < digits ? new int[digits] : ends;
    int[] lengths = ends;
    Arrays.fill(lengths, 0, digits, 0);
    for (int at = from; at < to; at += stride) {
      lengths[(int) ((values[at] - least) >>> shift)] += stride;
    }
    int longest = 0;
    for (int digit = 0, start = 0; digit < digits; digit++) {
      int length = lengths[digit];
      lengths[digit] = start;
      start += length;
      longest = Math.max(longest, length);
    }
    return longest;
  }

  private void scatter(long[] messages, int from, int to, int column, long least, int shift) {
    scratch = scratch.length < to - from ? new long[to - from] : scratch;
    long[] out = scratch;
    int[] next = ends;
    for (int at = from; at < to; at += stride) {
      int digit = (int) ((messages[at + column] - least) >>> shift);
      int place = next[digit];
      next[digit] = place + stride;
      copy(messages, at, out, place, stride);
    }
    System.arraycopy(out, 0, messages, from, to - from);
  }

  private void insertionSort(long[] messages, int from, int to, int column) {
    if (stride == 1) {
      insertionSort(messages, from, to);
      return;
    }
    int rest = stride - column;
    for (int next = from + stride; next < to; next += stride) {
      if (precedes(messages, next + column, messages, next - rest, rest)) {
        copy(messages, next, held, 0, stride);
        int at = next;
        do {
          copy(messages, at - stride, messages, at, stride);
          at -= stride;
        } while (at > from && precedes(held, column, messages, at - rest, rest));
        copy(held, 0, messages, at, stride);
      }
    }
  }

  private static void insertionSort(long[] numbers, int from, int to) {
    for (int next = from + 1; next < to; next++) {
      long number = numbers[next];
      int at = next;
      for (; at > from && Long.compareUnsigned(number, numbers[at - 1]) < 0; at--) {
        numbers[at] = numbers[at - 1];
      }
      numbers[at] = number;
    }
  }

  /** A loop or a call would cost several times as much as moving a short message does. */
  static void copy(long[] from, int at, long[] to, int place, int stride) {
    if (stride > 3) {
      System.arraycopy(from, at, to, place, stride);
    } else {
      to[place] = from[at];
      to[place + (stride >> 1)] = from[at + (stride >> 1)];
      to[place + stride - 1] = from[at + stride - 1];
    }
  }
}
