package tessera.core.table.mail;

import java.util.Arrays;

/**
 * Sorts messages in place by all their columns, leading bits first. A range that exceeds the
 * processor's cache is cut into a few hundred that do not. A smaller one is ordered by two digits,
 * which together have more values than it has messages. That leaves little for an insertion sort to
 * do.
 */
public final class MessageSort {
  private static final int MAX_INSERTION_SORTED = 12;
  private static final int MAX_CACHED_LONGS = 1 << 16;
  private static final int MAX_DIGIT_BITS = 9;
  private static final int MAX_QUICKSORTED = 128;

  private final int stride;
  private final long[] held;
  private long[] scratch = {};
  private final int[] starts = new int[1 << MAX_DIGIT_BITS];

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
    if (isSorted(messages, from, to)) {
      return;
    }
    if (to - from <= MAX_INSERTION_SORTED * stride) {
      insertionSort(messages, from, to, 0);
    } else if (stride == 1 && to - from <= MAX_QUICKSORTED && varying(messages, from, to) >= 0) {
      Arrays.sort(messages, from, to);
    } else {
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

  /** The bits in which the values of a column differ. */
  private long varying(long[] values, int from, int to) {
    long first = values[from];
    long bits = 0;
    for (int at = from; at < to; at += stride) {
      bits |= values[at] ^ first;
    }
    return bits;
  }

  private void split(long[] messages, int from, int to, int column) {
    int bits = Long.SIZE - Long.numberOfLeadingZeros(varying(messages, from + column, to));
    int longs = to - from;
    int wanted = Integer.SIZE - Integer.numberOfLeadingZeros(longs / stride) + 2;
    scratch =
        scratch.length < longs ? new long[longs + Math.min(longs, MAX_CACHED_LONGS) / 4] : scratch;
    int shift = 0;
    if (longs <= MAX_CACHED_LONGS && Math.min(bits, wanted) > MAX_DIGIT_BITS) {
      int digit = Math.min(MAX_DIGIT_BITS, wanted / 2 + 1);
      shift = Math.max(0, bits - 2 * digit);
      distribute(messages, from, scratch, 0, longs, column, shift, digit);
      distribute(scratch, 0, messages, from, longs, column, shift + digit, digit);
    } else if (bits > 0) {
      int digit = Math.min(MAX_DIGIT_BITS, Math.min(bits, wanted - 1));
      shift = bits - digit;
      distribute(messages, from, scratch, 0, longs, column, shift, digit);
      System.arraycopy(scratch, 0, messages, from, longs);
    }
    finish(messages, from, to, column, shift);
  }

  /**
   * Of messages in the order of their bits from a shift on, leaves the long runs of equal ones for
   * later.
   */
  private void finish(long[] messages, int from, int to, int column, int shift) {
    int step = MAX_INSERTION_SORTED * stride;
    int sortedTo = from;
    for (int at = from, end; (end = at + step) < to; at = end) {
      long prefix = messages[at + column] >>> shift;
      if (messages[end + column] >>> shift == prefix) {
        int start = at;
        while (start > sortedTo && messages[start - stride + column] >>> shift == prefix) {
          start -= stride;
        }
        while (end < to && messages[end + column] >>> shift == prefix) {
          end += stride;
        }
        insertionSort(messages, sortedTo, start, column);
        postpone(start, end, shift == 0 ? column + 1 : column);
        sortedTo = end;
      }
    }
    insertionSort(messages, sortedTo, to, column);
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

  /** A stable counting sort by one digit. */
  private void distribute(
      long[] in, int from, long[] out, int into, int longs, int column, int shift, int digitBits) {
    int mask = (1 << digitBits) - 1;
    int[] next = starts;
    Arrays.fill(next, 0, mask + 1, 0);
    count(in, from + column, from + longs, shift, mask, next);
    for (int digit = 0, start = into; digit <= mask; digit++) {
      int length = next[digit];
      next[digit] = start;
      start += length;
    }
    scatter(in, from, from + longs, column, shift, mask, next, out);
  }

  /** Adds up the longs of the messages by a digit of one column. */
  void count(long[] values, int from, int to, int shift, int mask, int[] lengths) {
    for (int at = from; at < to; at += stride) {
      lengths[(int) (values[at] >>> shift) & mask] += stride;
    }
  }

  /** Copies each message to the next place for its digit. */
  void scatter(
      long[] in, int from, int to, int column, int shift, int mask, int[] next, long[] out) {
    if (stride == 1) {
      for (int at = from; at < to; at++) {
        out[next[(int) (in[at] >>> shift) & mask]++] = in[at];
      }
      return;
    }
    for (int at = from; at < to; at += stride) {
      int digit = (int) (in[at + column] >>> shift) & mask;
      int place = next[digit];
      next[digit] = place + stride;
      copy(in, at, out, place, stride);
    }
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
