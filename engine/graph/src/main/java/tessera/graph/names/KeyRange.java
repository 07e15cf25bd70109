package tessera.graph.names;

import java.util.Arrays;

/** The keys from {@code lower} on that are below {@code upper}, or all of them if that is empty. */
record KeyRange(byte[] lower, byte[] upper) {
  boolean hasEnd() {
    return upper.length > 0;
  }

  boolean isSameAs(KeyRange other) {
    return Arrays.equals(lower, other.lower) && Arrays.equals(upper, other.upper);
  }

  boolean endsAbove(byte[] key) {
    return !hasEnd() || Arrays.compareUnsigned(key, upper) < 0;
  }
}
