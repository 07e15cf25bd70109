package tessera.formats.records;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tessera.api.BadRecordException;
import tessera.api.ByteSlice;
import tessera.api.Fields;
import tessera.formats.expressions.Values;

/** One record of a batch, or one of its lists, as a job's code sees it. */
public final class BatchFields implements Fields {
  /** A number of this many digits cannot overflow a long. */
  private static final int SAFE_DIGITS = 18;

  private final String file;
  private final List<String> names;
  private final RecordBatch batch;
  private final int[] columns;
  private final @Nullable BatchFields[] lists;

  /** If this is a list, the record that has it. Its only column is then that of the list. */
  private @Nullable BatchFields owner;

  private ByteSlice[] slices = {};
  private int record;
  private int lastColumn;

  /** Shows these of the batch's columns, whose names are given in the batch's order. */
  public BatchFields(String file, List<String> names, RecordBatch batch, int[] columns) {

    this.file = file;
    this.names = names;
    this.batch = batch;
    this.columns = columns;

    lists = new BatchFields[columns.length];
  }

  public void moveTo(int newRecord) {
    record = newRecord;
    lastColumn = columns[0];
  }

  /** The batch's column that was read last, whose value an error shows. */
  public int lastColumn() {
    return lastColumn;
  }

  @Override
  public int size() {
    RecordBatch.Column list = batch.column(columns[0]);
    return owner == null ? columns.length : list.ends[record] - list.starts[record];
  }

  @Override
  public String file() {
    return file;
  }

  @Override
  public long position() {
    return batch.position(record);
  }

  @Override
  public boolean isNull(int column) {
    return valuesOf(column).missing[indexOf(column)];
  }

  @Override
  public String getString(int column) {
    return getBytes(column).toString();
  }

  @Override
  public ByteSlice getBytes(int column) {
    RecordBatch.Column values = present(column, "text");
    int at = indexOf(column);
    if (values.type == ValueType.TEXT) {
      return slice(column)
          .set(batch.bytes(), values.starts[at], values.ends[at] - values.starts[at]);
    }
    if (!values.type.isNumber() && values.type != ValueType.BOOLEAN) {
      throw expected("text", column);
    }
    String shown = values.numberAsText(at);
    return slice(column).set(shown.getBytes(StandardCharsets.US_ASCII), 0, shown.length());
  }

  @Override
  public ByteSlice getId(int column) {
    ByteSlice text = getBytes(column);
    RecordBatch.Column values = valuesOf(column);
    if (values.type != ValueType.REAL
        && !(values.type == ValueType.TEXT && values.literal[indexOf(column)])) {
      return text;
    }
    return Values.asInteger(
            text.toString(), values.hasDecimals() ? Double.MAX_VALUE : (double) values.exactBelow)
        .map(digits -> text.set(digits.getBytes(StandardCharsets.US_ASCII), 0, digits.length()))
        .orElse(text);
  }

  private ByteSlice slice(int column) {
    if (column >= slices.length) {
      slices = new ByteSlice[2 * column + 1];
      Arrays.setAll(slices, _ -> new ByteSlice());
    }
    return slices[column];
  }

  @Override
  public boolean getBoolean(int column) {
    RecordBatch.Column values = present(column, "true or false");
    if (values.type == ValueType.BOOLEAN) {
      return values.integers[indexOf(column)] != 0;
    }
    return switch (getString(column).strip().toLowerCase(Locale.ROOT)) {
      case "true", "t", "1" -> true;
      case "false", "f", "0" -> false;
      default -> throw expected("true or false", column);
    };
  }

  @Override
  public long getLong(int column) {
    RecordBatch.Column values = present(column, "a whole number");
    int at = indexOf(column);
    if (values.type.isInteger()) {
      return values.integers[at];
    }
    if (values.type != ValueType.TEXT) {
      throw expected("a whole number", column);
    }
    long small = parseDigits(batch.bytes(), values.starts[at], values.ends[at]);
    try {
      return small >= 0 ? small : Long.parseLong(getString(column).strip());
    } catch (NumberFormatException _) {
      throw expected("a whole number", column);
    }
  }

  /** Returns -1 unless the text is a few digits and nothing else. */
  private static long parseDigits(byte[] text, int start, int end) {
    if (end == start || end - start > SAFE_DIGITS) {
      return -1;
    }
    long value = 0;
    for (int at = start; at < end; at++) {
      int digit = text[at] - '0';
      if (digit < 0 || digit > 9) {
        return -1;
      }
      value = 10 * value + digit;
    }
    return value;
  }

  @Override
  public double getDouble(int column) {
    RecordBatch.Column values = present(column, "a number");
    return switch (values.type) {
      case REAL, INT32, UINT32, INT64 -> values.number(indexOf(column));
      case TEXT, UINT64 -> parseDouble(column);
      default -> throw expected("a number", column);
    };
  }

  private double parseDouble(int column) {
    String text = getString(column).strip();
    // Java would take "3d" and "3f" for 3.
    if (text.isEmpty() || "dDfF".indexOf(text.charAt(text.length() - 1)) >= 0) {
      throw expected("a number", column);
    }
    try {
      return Double.parseDouble(text);
    } catch (NumberFormatException _) {
      throw expected("a number", column);
    }
  }

  @Override
  public double[] getDoubles(int column) {
    RecordBatch.Column values = present(column, "a list of numbers");
    if (values.type == ValueType.LIST && !batch.isOfParquet()) {
      // The first lines of a file of JSON need not show what its lists hold.
      Fields list = getList(column);
      return IntStream.range(0, list.size())
          .mapToDouble(at -> list.isNull(at) ? Double.NaN : list.getDouble(at))
          .toArray();
    } else if (values.type != ValueType.NUMBER_LIST) {
      throw expected("a Parquet list of numbers", column);
    }
    double[] numbers = new double[values.ends[record] - values.starts[record]];
    Arrays.setAll(numbers, i -> values.elements().number(values.starts[record] + i));
    return numbers;
  }

  @Override
  public Fields getList(int column) {
    if (!present(column, "a list").type.isList()) {
      throw expected("a Parquet list", column);
    }
    BatchFields list = lists[column];
    if (list == null) {
      list = new BatchFields(file, names, batch, new int[] {columns[column]});
      list.owner = this;
      lists[column] = list;
    }
    list.moveTo(record);
    return list;
  }

  private int inBatch(int column) {
    return columns[owner == null ? column : 0];
  }

  private RecordBatch.Column valuesOf(int column) {
    RecordBatch.Column values = batch.column(inBatch(column));
    return owner == null ? values : values.elements();
  }

  private int indexOf(int column) {
    return owner == null
        ? record
        : batch.column(columns[0]).starts[record] + Objects.checkIndex(column, size());
  }

  private RecordBatch.Column present(int column, String what) {
    (owner == null ? this : owner).lastColumn = inBatch(column);
    if (isNull(column)) {
      throw expected(what, column);
    }
    return valuesOf(column);
  }

  private BadRecordException expected(String what, int column) {
    return new BadRecordException(what + " in column " + names.get(inBatch(column)));
  }
}
