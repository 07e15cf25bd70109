package tessera.graph.rows;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import tessera.api.encoding.Varints;
import tessera.graph.ids.Bits;

/**
 * The encoding of a block of sorted rows.
 *
 * <pre>
 * rows, edges, flags   4 bytes each, little-endian
 * sources              each as its difference from the one before
 * degrees
 * targets              each as its difference from its source, in zigzag form; but if the flag
 *                      GAPS is set, all but a row's first as their difference from the one before
 * weights              8 bytes each, if the flag WEIGHTS is set; otherwise all are 1
 * </pre>
 *
 * <p>The columns of integers are in Stream VByte (Lemire, Kurz and Rupp, 2018), widened to 64 bits:
 * first every number's length, and then their significant bytes. Unlike varints, they are written
 * and read without a branch. One thread uses an instance many times.
 */
public final class RowBlocks {
  /** Arrays that hold a block have so many more bytes, as numbers are accessed eight at a time. */
  public static final int PADDING = Long.BYTES;

  private static final int HEADER_BYTES = 3 * Integer.BYTES;
  private static final int WEIGHTS = 1;
  private static final int GAPS = 2;
  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /** By length in bytes; padded to a length that spares the bounds check. */
  private static final long[] MASKS = new long[16];

  static {
    for (int bytes = 0; bytes <= Long.BYTES; bytes++) {
      MASKS[bytes] = Bits.mask(Byte.SIZE * bytes);
    }
  }

  private long[] column = new long[0];
  private byte[] encoded = new byte[0];

  /** What {@link #encode} wrote, from the array's start. */
  public byte[] encoded() {
    return encoded;
  }

  /** The same array, made at least so long, to read a block into. */
  public byte[] buffer(int length) {
    encoded = encoded.length < length ? new byte[length + length / 8] : encoded;
    return encoded;
  }

  /** The most bytes that a batch of this {@linkplain RowBatch#size size} takes, with padding. */
  public static int maxBytes(int size) {
    return HEADER_BYTES + 17 * size + 2 * PADDING;
  }

  /**
   * Encodes a batch that is sorted by source, and returns its length in bytes.
   *
   * @param gaps whether to write the differences between a row's targets, which is shorter if they
   *     ascend
   */
  public int encode(RowBatch batch, boolean gaps) {
    int rows = batch.rows;
    int edges = batch.edges();
    long[] values = column(Math.max(rows, edges));
    buffer(maxBytes(batch.size()));
    for (int row = 0; row < rows; row++) {
      values[row] = batch.sources[row] - (row == 0 ? 0 : batch.sources[row - 1]);
    }
    int at = write(values, rows, encoded, HEADER_BYTES);
    for (int row = 0; row < rows; row++) {
      values[row] = batch.starts[row + 1] - batch.starts[row];
    }
    at = write(values, rows, encoded, at);
    if (gaps) {
      subtractPrevious(batch, values);
    } else {
      spreadSources(batch, values);
      for (int edge = 0; edge < edges; edge++) {
        values[edge] = Varints.zigzag(batch.targets[edge] - values[edge]);
      }
    }
    at = write(values, edges, encoded, at);
    boolean hasWeights = hasWeights(batch);
    for (int edge = 0; hasWeights && edge < edges; edge++, at += Double.BYTES) {
      LONGS.set(encoded, at, Double.doubleToRawLongBits(batch.weights[edge]));
    }
    INTS.set(encoded, 0, rows);
    INTS.set(encoded, Integer.BYTES, edges);
    INTS.set(encoded, 2 * Integer.BYTES, (hasWeights ? WEIGHTS : 0) | (gaps ? GAPS : 0));
    return at;
  }

  /** Replaces the batch's rows by those of the block at an offset, and returns where that ends. */
  public int decode(byte[] bytes, int offset, RowBatch batch) {
    int rows = (int) INTS.get(bytes, offset);
    int edges = (int) INTS.get(bytes, offset + Integer.BYTES);
    int flags = (int) INTS.get(bytes, offset + 2 * Integer.BYTES);
    long[] values = column(Math.max(rows, edges));
    batch.clear();
    batch.reserve(rows, edges);
    batch.rows = rows;
    int at = read(bytes, offset + HEADER_BYTES, rows, batch.sources);
    at = read(bytes, at, rows, values);
    for (int row = 0; row < rows; row++) {
      batch.sources[row] += row == 0 ? 0 : batch.sources[row - 1];
      batch.starts[row + 1] = batch.starts[row] + (int) values[row];
    }
    at = read(bytes, at, edges, batch.targets);
    if ((flags & GAPS) != 0) {
      addPrevious(batch);
    } else {
      spreadSources(batch, values);
      for (int edge = 0; edge < edges; edge++) {
        batch.targets[edge] = Varints.unzigzag(batch.targets[edge]) + values[edge];
      }
    }
    boolean hasWeights = (flags & WEIGHTS) != 0;
    for (int edge = 0; batch.weighted && edge < edges; edge++) {
      batch.weights[edge] =
          hasWeights
              ? Double.longBitsToDouble((long) LONGS.get(bytes, at + edge * Double.BYTES))
              : 1;
    }
    return at + (hasWeights ? edges * Double.BYTES : 0);
  }

  /** Whether any edge weighs other than 1. */
  public static boolean hasWeights(RowBatch batch) {
    for (int edge = 0; batch.weighted && edge < batch.edges(); edge++) {
      if (batch.weights[edge] != 1) {
        return true;
      }
    }
    return false;
  }

  private long[] column(int length) {
    column = column.length <= length ? new long[length + length / 8 + 1] : column;
    return column;
  }

  /**
   * Gives each edge its source, as a prefix sum of the differences between rows. A loop over each
   * row's edges would mispredict its end in nearly every row.
   */
  private static void spreadSources(RowBatch batch, long[] sources) {
    int edges = batch.edges();
    Arrays.fill(sources, 0, edges, 0);
    long previous = 0;
    for (int row = 0; row < batch.rows; row++) {
      sources[batch.starts[row]] += batch.sources[row] - previous;
      previous = batch.sources[row];
    }
    long sum = 0;
    for (int edge = 0; edge < edges; edge++) {
      sum += sources[edge];
      sources[edge] = sum;
    }
  }

  private static void subtractPrevious(RowBatch batch, long[] gaps) {
    for (int edge = 1; edge < batch.edges(); edge++) {
      gaps[edge] = batch.targets[edge] - batch.targets[edge - 1];
    }
    for (int row = 0; row < batch.rows; row++) {
      int first = batch.starts[row];
      if (first < batch.starts[row + 1]) {
        gaps[first] = Varints.zigzag(batch.targets[first] - batch.sources[row]);
      }
    }
  }

  private static void addPrevious(RowBatch batch) {
    long[] targets = batch.targets;
    for (int row = 0; row < batch.rows; row++) {
      int first = batch.starts[row];
      long target = batch.sources[row];
      for (int edge = first; edge < batch.starts[row + 1]; edge++) {
        target += edge == first ? Varints.unzigzag(targets[edge]) : targets[edge];
        targets[edge] = target;
      }
    }
  }

  /** Writes two lengths to a byte, so it may add a zero to the values. Returns the end. */
  private static int write(long[] values, int count, byte[] bytes, int offset) {
    values[count] = 0;
    int pairs = (count + 1) / 2;
    int at = offset + pairs;
    for (int pair = 0; pair < pairs; pair++) {
      long first = values[2 * pair];
      long second = values[2 * pair + 1];
      int firstLength = (Bits.toHold(first) + 7) >>> 3;
      int secondLength = (Bits.toHold(second) + 7) >>> 3;
      bytes[offset + pair] = (byte) (firstLength | secondLength << 4);
      LONGS.set(bytes, at, first);
      LONGS.set(bytes, at + firstLength, second);
      at += firstLength + secondLength;
    }
    return at;
  }

  private static int read(byte[] bytes, int offset, int count, long[] values) {
    int at = offset + (count + 1) / 2;
    for (int i = 0; i < count; i++) {
      int length = bytes[offset + (i >>> 1)] >> ((i & 1) << 2) & 15;
      values[i] = (long) LONGS.get(bytes, at) & MASKS[length];
      at += length;
    }
    return at;
  }
}
