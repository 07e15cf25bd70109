package tessera.core.table.primitive;

import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.IntFunction;
import tessera.api.DoubleTable;
import tessera.api.FloatRows;
import tessera.api.IntRows;
import tessera.api.LongTable;
import tessera.api.Merge;
import tessera.api.Table;
import tessera.api.VectorTable;
import tessera.protocol.encoding.Bytes;

/**
 * How the arrays in which kernels hold a table's values map to its {@link Merger}'s bits. A table
 * of single numbers has rows of one element.
 *
 * @param <A> the type of those arrays
 */
public final class RowFormat<A> {
  private final Merger merger;
  private final IntFunction<A> allocate;
  private final int length;
  private final int width;
  private final long elementBytes;

  /** Whether rows are copied as they are, which takes a little-endian processor. */
  private final boolean raw;

  private RowFormat(Merger merger, IntFunction<A> allocate, int length) {
    this.merger = merger;
    this.allocate = allocate;
    this.length = length;
    width = merger.hasPairs() ? Math.ceilDiv(length, 2) : length;
    elementBytes = merger.hasPairs() ? Integer.BYTES : Long.BYTES;
    raw = merger.isRaw() || allocate.apply(0) instanceof long[];
  }

  /** That of a table, if it holds numbers. */
  public static Optional<RowFormat<?>> of(Table table) {
    String name = table.name();
    return Optional.ofNullable(
        switch (table) {
          case LongTable longs ->
              new RowFormat<>(Merger.ofLongs(name, longs.merge()), long[]::new, 1);
          case DoubleTable doubles ->
              new RowFormat<>(Merger.ofDoubles(name, doubles.merge()), double[]::new, 1);
          case VectorTable rows ->
              new RowFormat<>(Merger.ofDoubles(name, rows.merge()), double[]::new, rows.length());
          case FloatRows rows ->
              new RowFormat<>(
                  rows.merge() instanceof Merge.Basic basic
                      ? Merger.ofFloats(name, basic)
                      : Merger.ofDoubles(name, rows.merge()),
                  float[]::new,
                  rows.length());
          case IntRows rows ->
              new RowFormat<>(Merger.ofInts(name, rows.merge()), int[]::new, rows.length());
          default -> null;
        });
  }

  public Merger merger() {
    return merger;
  }

  /** How many elements a row has. */
  public int length() {
    return length;
  }

  /** How many longs a row takes. */
  public int width() {
    return width;
  }

  public A newRows(int count) {
    return allocate.apply(Math.multiplyExact(count, length));
  }

  /** Converts one of an array's rows. Throws if an exact sum cannot take it. */
  public void toBits(A rows, int row, long[] into, int at) {
    if (!raw) {
      for (int i = 0; i < length; i++) {
        into[at + i] = merger.toBits(element(rows, row * length + i));
      }
    } else if (rows instanceof long[] longs) {
      into[at] = longs[row];
    } else {
      // An odd length leaves half of the last long.
      into[at + width - 1] = merger.identity();
      MemorySegment.copy(
          segmentOf(rows),
          row * rowBytes(),
          MemorySegment.ofArray(into),
          (long) at * Long.BYTES,
          rowBytes());
    }
  }

  /** Converts a row for {@link RowMerger#mergeWeighted}. */
  public void toUnweighted(A row, long[] into, int at) {
    if (merger.hasPairs()) {
      toBits(row, 0, into, at);
      return;
    }
    for (int i = 0; i < length; i++) {
      into[at + i] = Double.doubleToLongBits(element(row, i));
    }
  }

  /** Converts so many rows, to the front of an array. */
  public void fromBits(long[] bits, int from, A into, int count) {
    if (!raw) {
      for (int i = 0; i < count * length; i++) {
        setElement(into, i, bits[from + i]);
      }
      return;
    }
    int together = rowBytes() % Long.BYTES == 0 ? count : 1;
    for (int row = 0; row < count; row += together) {
      MemorySegment.copy(
          MemorySegment.ofArray(bits),
          (from + (long) row * width) * Long.BYTES,
          segmentOf(into),
          row * rowBytes(),
          together * rowBytes());
    }
  }

  /** Converts the little-endian bytes of a row's bits to one of an array's rows. */
  public void fromBytes(byte[] bytes, int from, A into, int row) {
    if (raw) {
      MemorySegment.copy(
          MemorySegment.ofArray(bytes), from, segmentOf(into), row * rowBytes(), rowBytes());
      return;
    }
    for (int i = 0; i < length; i++) {
      setElement(into, row * length + i, Bytes.getLong(bytes, from + i * Long.BYTES));
    }
  }

  /**
   * Compares a range of an array's rows with the rows of another from its row {@code otherFrom}.
   * Returns the first in the range that differs, or its end.
   */
  public int firstDiffering(A rows, int from, int to, A other, int otherFrom) {
    int start = from * length;
    int end = to * length;
    int at = otherFrom * length;
    int stop = at + end - start;
    int offset =
        switch (rows) {
          case long[] longs -> Arrays.mismatch(longs, start, end, (long[]) other, at, stop);
          case double[] doubles -> Arrays.mismatch(doubles, start, end, (double[]) other, at, stop);
          case float[] floats -> Arrays.mismatch(floats, start, end, (float[]) other, at, stop);
          default -> Arrays.mismatch((int[]) rows, start, end, (int[]) other, at, stop);
        };
    return offset < 0 ? to : from + offset / length;
  }

  private long rowBytes() {
    return length * elementBytes;
  }

  private double element(A rows, int index) {
    return rows instanceof double[] doubles ? doubles[index] : ((float[]) rows)[index];
  }

  private void setElement(A rows, int index, long bits) {
    if (rows instanceof double[] doubles) {
      doubles[index] = merger.toDouble(bits);
    } else {
      ((float[]) rows)[index] = (float) merger.toDouble(bits);
    }
  }

  private MemorySegment segmentOf(A rows) {
    if (rows instanceof float[] floats) {
      return MemorySegment.ofArray(floats);
    } else if (rows instanceof double[] doubles) {
      return MemorySegment.ofArray(doubles);
    }
    return rows instanceof int[] ints
        ? MemorySegment.ofArray(ints)
        : MemorySegment.ofArray((long[]) rows);
  }
}
