package tessera.graph.links.packed;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import tessera.graph.GraphInput;
import tessera.graph.links.ids.Bits;

/**
 * Up to 256 links in packed form: the one format in which links are held and sent while loading. An
 * instance is a window that is moved from run to run.
 *
 * <p>A run is its number of links, then for each column the leading bits that all of its values
 * share and how many bits are left, then each column's remainders in as few whole bytes as hold
 * them. The closer a stage brings ids together, the smaller its runs get.
 */
public final class Run {
  public static final int MAX_LINKS = 256;

  public static final int SOURCE = 0;
  public static final int TARGET = 1;

  /** The bits of the weights, if there are any. */
  public static final int WEIGHT = 2;

  /** Values move 8 bytes at a time, so an array needs this much room after its last run. */
  public static final int SLACK_BYTES = Long.BYTES;

  private static final int COLUMN_HEAD_BYTES = 1 + Long.BYTES;

  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private final int columns;
  private byte[] bytes;
  private int start;

  /** A window onto nothing yet. */
  public Run(int columns) {
    this(columns, new byte[0]);
  }

  private Run(int columns, byte[] bytes) {
    this.columns = columns;
    this.bytes = bytes;
  }

  /** A run with room of its own, to {@link #pack} into. */
  public static Run blank(int columns) {
    return new Run(columns, new byte[maxBytes(columns)]);
  }

  public static int columnsFor(GraphInput input) {
    return input.weighted() ? WEIGHT + 1 : WEIGHT;
  }

  /** With the slack. */
  public static int maxBytes(int columns) {
    return 1 + columns * (COLUMN_HEAD_BYTES + MAX_LINKS * Long.BYTES) + SLACK_BYTES;
  }

  public void moveTo(byte[] array, int offset) {
    bytes = array;
    start = offset;
  }

  /** Replaces the run with at least one link from the columns. */
  public void pack(long[][] values, int from, int count) {
    bytes[start] = (byte) (count - 1);
    int at = head(columns);
    for (int column = 0; column < columns; column++) {
      int bits = Bits.toHold(differences(values[column], from, count));
      bytes[head(column)] = (byte) bits;
      LONGS.set(bytes, head(column) + 1, values[column][from] & ~Bits.mask(bits));
      at = write(values[column], from, count, bytes, at, width(column));
    }
  }

  public void unpack(int column, long[] values) {
    read(bytes, data(column), width(column), least(column), mask(column), values, count());
  }

  public int count() {
    return Byte.toUnsignedInt(bytes[start]) + 1;
  }

  public long first(int column) {
    return least(column) | ((long) LONGS.get(bytes, data(column)) & mask(column));
  }

  /** No value in the column is below this, unsigned. */
  public long least(int column) {
    return (long) LONGS.get(bytes, head(column) + 1);
  }

  /** No value in the column is above this, unsigned. */
  public long most(int column) {
    return least(column) | mask(column);
  }

  public byte[] array() {
    return bytes;
  }

  public int offset() {
    return start;
  }

  public int length() {
    return data(columns) - start;
  }

  private int head(int column) {
    return start + 1 + column * COLUMN_HEAD_BYTES;
  }

  private long mask(int column) {
    return Bits.mask(bytes[head(column)]);
  }

  private int width(int column) {
    return (bytes[head(column)] + 7) >>> 3;
  }

  private int data(int column) {
    int widths = 0;
    for (int before = 0; before < column; before++) {
      widths += width(before);
    }
    return head(columns) + widths * count();
  }

  private static long differences(long[] values, int from, int count) {
    long first = values[from];
    long differences = 0;
    for (int i = from; i < from + count; i++) {
      differences |= values[i] ^ first;
    }
    return differences;
  }

  /** Each value overwrites the leading bytes of the one before it. */
  private static int write(long[] values, int from, int count, byte[] bytes, int at, int width) {
    for (int i = from; i < from + count; i++, at += width) {
      LONGS.set(bytes, at, values[i]);
    }
    return at;
  }

  private static void read(
      byte[] bytes, int at, int width, long least, long mask, long[] values, int count) {
    for (int i = 0; i < count; i++, at += width) {
      values[i] = least | ((long) LONGS.get(bytes, at) & mask);
    }
  }
}
