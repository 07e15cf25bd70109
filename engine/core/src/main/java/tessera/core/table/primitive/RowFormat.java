package tessera.core.table.primitive;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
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

  /** How many longs of a row are left to {@link RowLanes}. */
  private final int inVectors;

  private RowFormat(Merger merger, IntFunction<A> allocate, int length) {
    this.merger = merger;
    this.allocate = allocate;
    this.length = length;
    width = merger.hasPairs() ? Math.ceilDiv(length, 2) : length;
    inVectors =
        merger.hasPairs() && allocate.apply(0) instanceof float[]
            ? RowMerger.wholeVectors(length / 2)
            : 0;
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
    int from = row * length;
    if (rows instanceof long[] longs) {
      into[at] = longs[from];
    } else if (!merger.hasPairs()) {
      for (int i = 0; i < length; i++) {
        into[at + i] = merger.toBits(element(rows, from + i));
      }
    } else {
      if (inVectors > 0) {
        RowLanes.pack((float[]) rows, from, into, at, inVectors);
      }
      for (int i = inVectors; i < width; i++) {
        int upper = 2 * i + 1 < length ? half(rows, from + 2 * i + 1) : (int) merger.identity();
        into[at + i] = Merger.pair(half(rows, from + 2 * i), upper);
      }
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
    if (into instanceof long[] longs) {
      System.arraycopy(bits, from, longs, 0, count);
      return;
    }
    if (into instanceof double[] doubles && merger.isExact()) {
      double unit = merger.toDouble(1);
      for (int i = 0; i < count * width; i++) {
        doubles[i] = (double) bits[from + i] * unit;
      }
      return;
    }
    for (int row = 0, at = from; row < count; row++, at += width) {
      if (inVectors > 0) {
        RowLanes.unpack(bits, at, (float[]) into, row * length, inVectors);
      }
      for (int i = inVectors; i < width; i++) {
        set(into, row, i, bits[at + i]);
      }
    }
  }

  /** Converts the little-endian bytes of a row's bits to one of an array's rows. */
  public void fromBytes(byte[] bytes, int from, A into, int row) {
    if (merger.hasPairs()) {
      ByteBuffer in =
          ByteBuffer.wrap(bytes, from, width * Long.BYTES).order(ByteOrder.LITTLE_ENDIAN);
      if (into instanceof float[] floats) {
        in.asFloatBuffer().get(floats, row * length, length);
      } else {
        in.asIntBuffer().get((int[]) into, row * length, length);
      }
      return;
    }
    for (int i = 0; i < width; i++) {
      set(into, row, i, Bytes.getLong(bytes, from + i * Long.BYTES));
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

  private double element(A rows, int index) {
    return rows instanceof double[] doubles ? doubles[index] : ((float[]) rows)[index];
  }

  private int half(A rows, int index) {
    return rows instanceof int[] ints
        ? ints[index]
        : Float.floatToRawIntBits(((float[]) rows)[index]);
  }

  /** Sets the one or two elements that a row's long with this number stands for. */
  private void set(A rows, int row, int number, long bits) {
    int first = row * length;
    if (rows instanceof double[] doubles) {
      doubles[first + number] = merger.toDouble(bits);
    } else if (rows instanceof long[] longs) {
      longs[first] = bits;
    } else if (!merger.hasPairs()) {
      ((float[]) rows)[first + number] = (float) merger.toDouble(bits);
    } else {
      setHalf(rows, first + 2 * number, (int) bits);
      if (2 * number + 1 < length) {
        setHalf(rows, first + 2 * number + 1, (int) (bits >> Integer.SIZE));
      }
    }
  }

  private void setHalf(A rows, int index, int bits) {
    if (rows instanceof int[] ints) {
      ints[index] = bits;
    } else {
      ((float[]) rows)[index] = Float.intBitsToFloat(bits);
    }
  }
}
