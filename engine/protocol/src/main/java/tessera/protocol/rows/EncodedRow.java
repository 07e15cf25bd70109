package tessera.protocol.rows;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tessera.api.Output;
import tessera.api.Row;
import tessera.internal.ByteSink;
import tessera.protocol.encoding.Bytes;
import tessera.protocol.encoding.Decimal;

/**
 * A view of one row in an array that never changes. A row is its key and then its value, each with
 * its length in front. The value is the other columns, end to end. A number takes 8 bytes, and text
 * in a value has its own length in front. If the last column is a list, its elements fill the rest
 * of the value.
 */
public final class EncodedRow implements Row {
  /** The size limit of a key, of which a lookup holds many. */
  public static final int MAX_KEY_BYTES = 60 << 10;

  private final List<Type> columns;
  private final byte[] bytes;
  private final int start;
  private final int keyAt;
  private final int keyLength;
  private final int valueAt;
  private final int end;

  /** Reads the input's next row. */
  public EncodedRow(List<Type> columns, ByteInput in) {
    this.columns = columns;
    bytes = in.array();
    start = in.position();
    keyLength = in.readLength();
    keyAt = in.skip(keyLength);
    valueAt = in.skip(in.readLength());
    end = in.position();
  }

  /** Visits rows that lie end to end. */
  public static void forEach(
      List<Type> columns, byte[] rows, Consumer<? super EncodedRow> visitor) {
    for (ByteInput in = new ByteInput(rows); in.hasRemaining(); ) {
      visitor.accept(new EncodedRow(columns, in));
    }
  }

  /** The order of {@code top}: the greatest value in column 1 first, and then the least key. */
  public static int compareForTop(EncodedRow one, EncodedRow other) {
    int byValue =
        one.valueBytes() > 0 && other.valueBytes() > 0
            ? other.compareColumn(one, 1)
            : Integer.compare(other.valueBytes(), one.valueBytes());
    return byValue != 0 ? byValue : one.compareColumn(other, 0);
  }

  public int compareColumn(EncodedRow other, int column) {
    return switch (type(column)) {
      case INT64, INT32, UINT32 -> Long.compare(bits(column), other.bits(column));
      case UINT64 -> Long.compareUnsigned(bits(column), other.bits(column));
      case DOUBLE -> Double.compare(getDouble(column), other.getDouble(column));
      case TEXT ->
          column == 0
              ? Arrays.compareUnsigned(
                  bytes,
                  keyAt,
                  keyAt + keyLength,
                  other.bytes,
                  other.keyAt,
                  other.keyAt + other.keyLength)
              : Arrays.compareUnsigned(getBytes(column), other.getBytes(column));
    };
  }

  /** The key's place in the {@link TableLayout}. */
  public long hash() {
    return TableLayout.hash(type(0) == Type.TEXT, bytes, keyAt, keyLength);
  }

  public int encodedBytes() {
    return end - start;
  }

  public int valueBytes() {
    return end - valueAt;
  }

  public void appendTo(ByteSink out) {
    out.write(bytes, start, end - start);
  }

  /** The same row, without a reference to its neighbours' bytes. */
  public EncodedRow copy() {
    return new EncodedRow(columns, new ByteInput(Arrays.copyOfRange(bytes, start, end)));
  }

  @Override
  public int size() {
    int size = 1;
    for (ByteInput in = new ByteInput(bytes, valueAt, end); in.hasRemaining(); size++) {
      skip(in, size);
    }
    return size;
  }

  @Override
  public Type type(int column) {
    if (column != 0) {
      startOf(column);
    }
    return typeAt(column);
  }

  private Type typeAt(int column) {
    return columns.get(Math.min(column, columns.size() - 1));
  }

  @Override
  public long getLong(int column) {
    require(type(column).isInteger(), column, "an integer");
    return bits(column);
  }

  @Override
  public double getDouble(int column) {
    require(type(column) != Type.TEXT, column, "a number");
    return type(column) == Type.DOUBLE
        ? Double.longBitsToDouble(bits(column))
        : ((Number) get(column)).doubleValue();
  }

  @Override
  public String getText(int column) {
    return new String(getBytes(column), UTF_8);
  }

  @Override
  public byte[] getBytes(int column) {
    if (type(column) == Type.TEXT) {
      ByteInput in = inputAt(column);
      int from = in.skip(column == 0 ? keyLength : in.readLength());
      return Arrays.copyOfRange(bytes, from, in.position());
    }
    byte[] text = new byte[Decimal.ROOM_BYTES];
    return Arrays.copyOf(text, TypedLines.format(type(column), bits(column), text, 0));
  }

  @Override
  public Object get(int column) {
    if (type(column) == Type.TEXT) {
      return getText(column);
    }
    return number(typeAt(column), bits(column));
  }

  private static Object number(Type type, long bits) {
    if (type == Type.DOUBLE) {
      return Double.longBitsToDouble(bits);
    }
    return type == Type.UINT64 && bits < 0 ? new BigInteger(Long.toUnsignedString(bits)) : bits;
  }

  /** In one pass, since finding a column takes time in proportion to its number. */
  @Override
  public List<Object> getList(int column) {
    List<Object> all = new ArrayList<>();
    all.add(get(0));
    for (ByteInput in = new ByteInput(bytes, valueAt, end); in.hasRemaining(); ) {
      Type type = typeAt(all.size());
      if (type == Type.TEXT) {
        int length = in.readLength();
        all.add(new String(bytes, in.skip(length), length, UTF_8));
      } else {
        all.add(number(type, in.readLong()));
      }
    }
    return all.subList(column, all.size());
  }

  @Override
  public void writeTo(Output.Lines lines) {
    ByteInput key = inputAt(0);
    ByteInput value = new ByteInput(bytes, valueAt, end);
    for (int column = 0; column == 0 || value.hasRemaining(); column++) {
      ByteInput in = column == 0 ? key : value;
      if (typeAt(column) == Type.TEXT) {
        int length = column == 0 ? keyLength : in.readLength();
        lines.add(bytes, in.skip(length), length);
      } else {
        TypedLines.addTo(lines, typeAt(column), in.readLong());
      }
    }
    lines.endLine();
  }

  private long bits(int column) {
    return Bytes.getLong(bytes, startOf(column));
  }

  private ByteInput inputAt(int column) {
    return new ByteInput(bytes, startOf(column), end);
  }

  /** Throws if the row has no such column. */
  private int startOf(int column) {
    if (column == 0) {
      return keyAt;
    }
    int at = valueAt;
    if (column > 1) {
      ByteInput in = new ByteInput(bytes, valueAt, end);
      for (int before = 1; before < column && in.hasRemaining(); before++) {
        skip(in, before);
      }
      at = in.position();
    }
    if (column < 0 || at == end) {
      throw new IndexOutOfBoundsException(
          "a row of " + size() + " columns has no column " + column);
    }
    return at;
  }

  private void skip(ByteInput in, int column) {
    in.skip(typeAt(column) == Type.TEXT ? in.readLength() : Long.BYTES);
  }

  private void require(boolean holds, int column, String what) {
    if (!holds) {
      throw new IllegalArgumentException(
          "column %d is of type %s, not %s".formatted(column, type(column), what));
    }
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof EncodedRow row
        && columns.equals(row.columns)
        && Arrays.equals(bytes, start, end, row.bytes, row.start, row.end);
  }

  @Override
  public int hashCode() {
    return Long.hashCode(hash());
  }

  /** The row's line in a text file. */
  @Override
  public String toString() {
    return IntStream.range(0, size()).mapToObj(this::getText).collect(Collectors.joining(" "));
  }
}
