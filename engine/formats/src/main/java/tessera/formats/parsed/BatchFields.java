package tessera.formats.parsed;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import tessera.api.BadRecordException;
import tessera.api.ByteSlice;
import tessera.api.Fields;
import tessera.formats.records.RecordBatch;
import tessera.formats.records.ValueType;

/** One record of a batch, as a job's parser sees it. */
final class BatchFields implements Fields {
  /** A number of this many digits cannot overflow a long. */
  private static final int SAFE_DIGITS = 18;

  private final String file;
  private final List<String> names;
  private final RecordBatch batch;
  private final ByteSlice[] slices;
  private int record;
  private int lastColumn;

  BatchFields(String file, List<String> names, RecordBatch batch) {
    this.file = file;
    this.names = names;
    this.batch = batch;
    slices = new ByteSlice[names.size()];
    Arrays.setAll(slices, _ -> new ByteSlice());
  }

  void moveTo(int newRecord) {
    record = newRecord;
    lastColumn = 0;
  }

  /** The column that the parser read last, whose value an error shows. */
  int lastColumn() {
    return lastColumn;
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
    return batch.column(column).missing[record];
  }

  @Override
  public String getString(int column) {
    return getBytes(column).toString();
  }

  @Override
  public ByteSlice getBytes(int column) {
    RecordBatch.Column values = present(column, "text");
    if (values.type == ValueType.TEXT) {
      int start = values.starts[record];
      return slices[column].set(batch.bytes(), start, values.ends[record] - start);
    }
    String number =
        switch (values.type) {
          case REAL -> Double.toString(values.reals[record]);
          case UINT64 -> Long.toUnsignedString(values.integers[record]);
          case INT32, UINT32, INT64 -> Long.toString(values.integers[record]);
          default -> throw expected("text", column);
        };
    return slices[column].set(number.getBytes(StandardCharsets.US_ASCII), 0, number.length());
  }

  @Override
  public long getLong(int column) {
    RecordBatch.Column values = present(column, "a whole number");
    if (values.type.isInteger()) {
      return values.integers[record];
    }
    if (values.type != ValueType.TEXT) {
      throw expected("a whole number", column);
    }
    long small = parseDigits(batch.bytes(), values.starts[record], values.ends[record]);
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
      case REAL -> values.reals[record];
      case INT32, UINT32, INT64 -> (double) values.integers[record];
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
    if (values.type != ValueType.NUMBER_LIST) {
      throw expected("a Parquet list of numbers", column);
    }
    return Arrays.copyOfRange(values.elements(), values.starts[record], values.ends[record]);
  }

  private RecordBatch.Column present(int column, String what) {
    RecordBatch.Column values = batch.column(column);
    lastColumn = column;
    if (values.missing[record]) {
      throw expected(what, column);
    }
    return values;
  }

  private BadRecordException expected(String what, int column) {
    return new BadRecordException(what + " in column " + names.get(column));
  }
}
