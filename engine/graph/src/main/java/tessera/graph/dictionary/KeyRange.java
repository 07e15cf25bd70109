package tessera.graph.dictionary;

import java.util.Arrays;

/** The keys from {@code lower} on that are below {@code upper}. An empty bound is no bound. */
record KeyRange(byte[] lower, byte[] upper) {
  static final byte[] UNBOUNDED = {};

  boolean contains(byte[] key) {
    return Arrays.compareUnsigned(lower, key) <= 0 && endsAbove(key);
  }

  boolean endsAbove(byte[] key) {
    return endsAbove(key, key.length);
  }

  boolean sameAs(KeyRange other) {
    return Arrays.equals(lower, other.lower) && Arrays.equals(upper, other.upper);
  }

  boolean endsAbove(byte[] key, int length) {
    return upper.length == 0 || Arrays.compareUnsigned(key, 0, length, upper, 0, upper.length) < 0;
  }
}
