package tessera.graph.ids;

import java.util.Arrays;
import tessera.api.Partitioner;

/** Arithmetic on widths and on unsigned ids. */
public final class Bits {
  /** 2^64 over the golden ratio: its multiples spread any run of ids evenly. */
  public static final long GOLDEN = 0x9e3779b97f4a7c15L;

  private Bits() {}

  /** How many bits the unsigned number takes: none for 0. */
  public static int toHold(long value) {
    return Long.SIZE - Long.numberOfLeadingZeros(value);
  }

  /** The number whose lowest bits, from none to all 64, are set. */
  public static long mask(int bits) {
    return bits == Long.SIZE ? -1 : (1L << bits) - 1;
  }

  public static long minUnsigned(long one, long other) {
    return Long.compareUnsigned(one, other) <= 0 ? one : other;
  }

  public static long maxUnsigned(long one, long other) {
    return Long.compareUnsigned(one, other) >= 0 ? one : other;
  }

  /** The lowest of some ids. */
  public static long minUnsigned(long[] ids, int from, int to) {
    long least = Long.MAX_VALUE;
    for (int i = from; i < to; i++) {
      least = Math.min(least, ids[i] ^ Long.MIN_VALUE);
    }
    return least ^ Long.MIN_VALUE;
  }

  /** The highest of some ids. */
  public static long maxUnsigned(long[] ids, int from, int to) {
    long most = Long.MIN_VALUE;
    for (int i = from; i < to; i++) {
      most = Math.max(most, ids[i] ^ Long.MIN_VALUE);
    }
    return most ^ Long.MIN_VALUE;
  }

  /** 1 if one id is below the other and otherwise 0, without a branch: the subtraction's borrow. */
  public static int isBelow(long one, long other) {
    return (int) (((~one & other) | (~(one ^ other) & (one - other))) >>> 63);
  }

  /** In a range of ascending ids, the index of the first that is above this one, or the end. */
  public static int firstAbove(long[] ids, int from, int to, long id) {
    int low = from;
    for (int high = to; low < high; ) {
      int middle = (low + high) >>> 1;
      if (Long.compareUnsigned(ids[middle], id) <= 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Sorts the array in place, and returns it. */
  public static long[] sortUnsigned(long[] ids) {
    sortUnsigned(ids, ids.length);
    return ids;
  }

  /** Sorts the first ids of the array. */
  public static void sortUnsigned(long[] ids, int count) {
    flipSigns(ids, count);
    Arrays.sort(ids, 0, count);
    flipSigns(ids, count);
  }

  private static void flipSigns(long[] ids, int count) {
    for (int i = 0; i < count; i++) {
      ids[i] ^= Long.MIN_VALUE;
    }
  }

  /** Stores a number's lower half, and after it the upper one. */
  public static void split(long value, int[] halves, int at) {
    halves[at] = (int) value;
    halves[at + 1] = (int) (value >>> Integer.SIZE);
  }

  /** The inverse of {@link #split}. */
  public static long join(int[] halves, int at) {
    return Integer.toUnsignedLong(halves[at]) | (long) halves[at + 1] << Integer.SIZE;
  }

  public static long[] concatenate(long[] head, long[] tail) {
    long[] both = Arrays.copyOf(head, head.length + tail.length);
    System.arraycopy(tail, 0, both, head.length, tail.length);
    return both;
  }

  /** Folds a value into a fingerprint, in an order that matters. */
  public static long fold(long fingerprint, long value) {
    return Partitioner.mix((fingerprint + GOLDEN) ^ value);
  }
}
