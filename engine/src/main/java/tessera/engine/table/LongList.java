package tessera.engine.table;

import java.util.Arrays;

/** A growing list of unboxed longs. */
final class LongList {
  private long[] values = new long[8];
  private int size;

  int size() {
    return size;
  }

  long get(int index) {
    return values[index];
  }

  void add(long value) {
    if (size == values.length) {
      values = Arrays.copyOf(values, Math.addExact(size, size / 2));
    }
    values[size++] = value;
  }

  /** Keeps its room unless that was mostly unused. */
  void clear() {
    if (values.length > 1024 && size < values.length / 16) {
      values = new long[values.length / 4];
    }
    size = 0;
  }

  long[] toArray() {
    return Arrays.copyOf(values, size);
  }

  long bytes() {
    return (long) Long.BYTES * values.length;
  }
}
