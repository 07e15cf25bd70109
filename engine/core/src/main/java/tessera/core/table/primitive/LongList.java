package tessera.core.table.primitive;

import java.util.Arrays;

/** A growing list of unboxed longs. */
public final class LongList {
  private long[] values = new long[8];
  private int size;

  public int size() {
    return size;
  }

  public long get(int index) {
    return values[index];
  }

  public void add(long value) {
    if (size == values.length) {
      values = Arrays.copyOf(values, Math.addExact(size, size / 2));
    }
    values[size++] = value;
  }

  /** Keeps its room unless that was mostly unused. */
  public void clear() {
    if (values.length > 1024 && size < values.length / 16) {
      values = new long[values.length / 4];
    }
    size = 0;
  }

  /** Gives up the room that it does not use. */
  public void trim() {
    values = Arrays.copyOf(values, Math.max(8, size));
  }

  public long[] toArray() {
    return Arrays.copyOf(values, size);
  }

  public long bytes() {
    return (long) Long.BYTES * values.length;
  }
}
