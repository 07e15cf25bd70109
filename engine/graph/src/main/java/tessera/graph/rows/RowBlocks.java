package tessera.graph.rows;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.DoubleBuffer;
import java.util.Arrays;
import tessera.graph.ids.Bits;
import tessera.internal.Varints;
import tessera.protocol.encoding.Bytes;

/**
 * The encoding of a block of sorted rows.
 *
 * <pre>
 * rows, edges, flags   4 bytes each, little-endian
 * sources              each as its difference from the one before
 * degrees
 * repeats              if the flag REPEATS is set: how many first targets each row has in common with
 *                      the row before, as pages have their site's menu. Those are left out below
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

  static final int HEADER_BYTES = 3 * Integer.BYTES;
  static final int WEIGHTS = 1;
  static final int REPEATS = 4;
  private static final int GAPS = 2;

  /** Unless one target in so many is a repeat, a loop for each row is not worth its branches. */
  private static final int RAREST_REPEATS = 6;

  /** By length in bytes; padded to a length that spares the bounds check. */
  private static final long[] MASKS = new long[16];

  static {
    for (int bytes = 0; bytes <= Long.BYTES; bytes++) {
      MASKS[bytes] = Bits.mask(Byte.SIZE * bytes);
    }
  }

  private long[] column = new long[0];
  private long[] repeats = new long[0];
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
    int at = writeRows(batch);
    boolean repeating = !gaps && RAREST_REPEATS * findRepeats(batch, repeats(rows)) > edges;
    int written = edges;
    if (repeating) {
      at = write(repeats, rows, encoded, at);
      written = leaveOutRepeats(batch, repeats, values);
    } else if (gaps) {
      subtractPrevious(batch, values);
    } else {
      batch.spreadSources(values);
      toDifferences(batch.targets, values, edges);
    }
    at = write(values, written, encoded, at);
    boolean hasWeights = hasWeights(batch);
    if (hasWeights) {
      doublesAt(encoded, at).put(batch.weights, 0, edges);
      at += edges * Double.BYTES;
    }
    writeHeader(
        rows, edges, (hasWeights ? WEIGHTS : 0) | (gaps ? GAPS : 0) | (repeating ? REPEATS : 0));
    return at;
  }

  /** The same without the edges, for a reader that wants neither targets nor weights. */
  int encodeOutline(RowBatch batch) {
    buffer(maxBytes(batch.rows));
    writeHeader(batch.rows, batch.edges(), 0);
    return writeRows(batch);
  }

  /**
   * Replaces the batch's rows by those of the block that an array begins with.
   *
   * @param length the block's, without padding
   * @param withTargets if not, the batch's targets are left meaningless, which saves most of the
   *     time
   */
  public void decode(byte[] bytes, int length, boolean withTargets, RowBatch batch) {
    int flags = flagsOf(bytes);
    int at = readRows(bytes, batch);
    int rows = batch.rows;
    int edges = batch.edges();
    if (withTargets || batch.weighted) {
      batch.reserveEdges();
    }
    if (withTargets && (flags & REPEATS) != 0) {
      at = read(bytes, at, rows, repeats(rows));
      read(bytes, at, edges - sum(repeats, rows), column(edges));
      fillInRepeats(batch, repeats, column);
    } else if (withTargets && (flags & GAPS) != 0) {
      read(bytes, at, edges, batch.targets);
      addPrevious(batch);
    } else if (withTargets) {
      read(bytes, at, edges, batch.targets);
      addSources(batch);
    }
    if (batch.weighted) {
      readWeights(bytes, length - edges * Double.BYTES, batch.weights, 0, edges);
    }
  }

  static int flagsOf(byte[] bytes) {
    return Bytes.getInt(bytes, 2 * Integer.BYTES);
  }

  void writeHeader(int rows, int edges, int flags) {
    Bytes.putInt(encoded, 0, rows);
    Bytes.putInt(encoded, Integer.BYTES, edges);
    Bytes.putInt(encoded, 2 * Integer.BYTES, flags);
  }

  /** Writes the sources and the degrees, and returns their end. */
  int writeRows(RowBatch batch) {
    long[] values = column(batch.rows);
    subtractSources(batch, values);
    int at = write(values, batch.rows, encoded, HEADER_BYTES);
    findDegrees(batch, values);
    return write(values, batch.rows, encoded, at);
  }

  /** The inverse of {@link #writeRows}. It makes no room for the edges. */
  int readRows(byte[] bytes, RowBatch batch) {
    int rows = Bytes.getInt(bytes, 0);
    batch.clear();
    batch.reserve(rows + 1, 0);
    batch.rows = rows;
    int at = read(bytes, HEADER_BYTES, rows, batch.sources);
    at = read(bytes, at, rows, column(rows));
    accumulateRows(batch, column);
    return at;
  }

  /** Turns a batch's targets, which are differences from their sources, into ids. */
  private void addSources(RowBatch batch) {
    batch.spreadSources(column(batch.edges()));
    fromDifferences(batch.targets, column, batch.edges());
  }

  /** So many, which begin at this offset if the block has any. */
  static void readWeights(byte[] bytes, int offset, double[] into, int first, int count) {
    if ((flagsOf(bytes) & WEIGHTS) == 0) {
      Arrays.fill(into, first, first + count, 1);
      return;
    }
    for (int i = 0; i < count; i++) {
      into[first + i] = Double.longBitsToDouble(Bytes.getLong(bytes, offset + i * Double.BYTES));
    }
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

  long[] column(int length) {
    column = column.length <= length ? new long[length + length / 8 + 1] : column;
    return column;
  }

  private long[] repeats(int rows) {
    repeats = repeats.length <= rows ? new long[2 * rows + 1] : repeats;
    return repeats;
  }

  private static DoubleBuffer doublesAt(byte[] bytes, int offset) {
    return ByteBuffer.wrap(bytes).position(offset).order(ByteOrder.LITTLE_ENDIAN).asDoubleBuffer();
  }

  // Each loop has a method of its own. In one method, each would have the JIT compile them all
  // again.

  private static void subtractSources(RowBatch batch, long[] differences) {
    differences[0] = batch.sources[0];
    for (int row = 1; row < batch.rows; row++) {
      differences[row] = batch.sources[row] - batch.sources[row - 1];
    }
  }

  private static void findDegrees(RowBatch batch, long[] degrees) {
    for (int row = 0; row < batch.rows; row++) {
      degrees[row] = batch.starts[row + 1] - batch.starts[row];
    }
  }

  private static void accumulateRows(RowBatch batch, long[] degrees) {
    long source = 0;
    for (int row = 0, end = 0; row < batch.rows; row++) {
      batch.sources[row] = source += batch.sources[row];
      batch.starts[row + 1] = end += (int) degrees[row];
    }
  }

  private static void toDifferences(long[] targets, long[] sources, int count) {
    for (int edge = 0; edge < count; edge++) {
      sources[edge] = Varints.zigzag(targets[edge] - sources[edge]);
    }
  }

  private static void fromDifferences(long[] targets, long[] sources, int count) {
    for (int edge = 0; edge < count; edge++) {
      targets[edge] = Varints.unzigzag(targets[edge]) + sources[edge];
    }
  }

  /** Returns how many there are in all. */
  private static int findRepeats(RowBatch batch, long[] repeats) {
    long[] targets = batch.targets;
    repeats[0] = 0;
    for (int row = 1; row < batch.rows; row++) {
      int before = batch.starts[row - 1];
      int first = batch.starts[row];
      int most = Math.min(first - before, batch.starts[row + 1] - first);
      int same = 0;
      while (same < most && targets[before + same] == targets[first + same]) {
        same++;
      }
      repeats[row] = same;
    }
    return sum(repeats, batch.rows);
  }

  /** Returns how many differences are left. */
  private static int leaveOutRepeats(RowBatch batch, long[] repeats, long[] differences) {
    int count = 0;
    for (int row = 0; row < batch.rows; row++) {
      long source = batch.sources[row];
      int end = batch.starts[row + 1];
      for (int edge = batch.starts[row] + (int) repeats[row]; edge < end; edge++) {
        differences[count++] = Varints.zigzag(batch.targets[edge] - source);
      }
    }
    return count;
  }

  private static void fillInRepeats(RowBatch batch, long[] repeats, long[] differences) {
    long[] targets = batch.targets;
    for (int row = 0, before = 0, next = 0; row < batch.rows; before = batch.starts[row++]) {
      int repeated = (int) repeats[row];
      System.arraycopy(targets, before, targets, batch.starts[row], repeated);
      long source = batch.sources[row];
      int end = batch.starts[row + 1];
      for (int edge = batch.starts[row] + repeated; edge < end; edge++) {
        targets[edge] = source + Varints.unzigzag(differences[next++]);
      }
    }
  }

  private static int sum(long[] values, int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += values[i];
    }
    return (int) sum;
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
  static int write(long[] values, int count, byte[] bytes, int offset) {
    values[count] = 0;
    int pairs = (count + 1) / 2;
    int at = offset + pairs;
    for (int pair = 0; pair < pairs; pair++) {
      long first = values[2 * pair];
      long second = values[2 * pair + 1];
      int firstLength = (Bits.toHold(first) + 7) >>> 3;
      int secondLength = (Bits.toHold(second) + 7) >>> 3;
      bytes[offset + pair] = (byte) (firstLength | secondLength << 4);
      Bytes.putLong(bytes, at, first);
      Bytes.putLong(bytes, at + firstLength, second);
      at += firstLength + secondLength;
    }
    return at;
  }

  /** The values must have room for an even count. Returns the end. */
  static int read(byte[] bytes, int offset, int count, long[] values) {
    int pairs = (count + 1) / 2;
    int at = offset + pairs;
    for (int pair = 0; pair < pairs; pair++) {
      int firstLength = bytes[offset + pair] & 15;
      int secondLength = bytes[offset + pair] >> 4 & 15;
      values[2 * pair] = Bytes.getLong(bytes, at) & MASKS[firstLength];
      values[2 * pair + 1] = Bytes.getLong(bytes, at + firstLength) & MASKS[secondLength];
      at += firstLength + secondLength;
    }
    return at;
  }

  static long numberAt(byte[] bytes, int at, int length) {
    return Bytes.getLong(bytes, at) & MASKS[length];
  }

  /** The bytes of some of a column's numbers. */
  static int lengthOf(byte[] bytes, int offset, int from, int to) {
    int sum = 0;
    for (int pair = from / 2; pair < to / 2; pair++) {
      sum += (bytes[offset + pair] & 15) + (bytes[offset + pair] >> 4 & 15);
    }
    return sum
        - (from & 1) * lengthOf(bytes, offset, from & ~1)
        + (to & 1) * lengthOf(bytes, offset, to & ~1);
  }

  /**
   * Copies the lengths of some of a column's numbers to the start of another, and returns their
   * end.
   */
  static int copyLengths(byte[] bytes, int offset, int first, int count, byte[] into, int at) {
    int shift = 4 * (first & 1);
    int from = offset + first / 2;
    int pairs = (count + 1) / 2;
    for (int pair = 0; pair < pairs; pair++) {
      into[at + pair] = (byte) ((bytes[from + pair] & 0xff | bytes[from + pair + 1] << 8) >> shift);
    }
    if (count % 2 == 1) {
      into[at + pairs - 1] &= 15;
    }
    return at + pairs;
  }

  private static int lengthOf(byte[] bytes, int offset, int number) {
    return bytes[offset + number / 2] >> 4 * (number & 1) & 15;
  }
}
