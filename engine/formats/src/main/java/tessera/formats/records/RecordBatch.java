package tessera.formats.records;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.time.temporal.Temporal;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tessera.api.BadRecordException;
import tessera.formats.expressions.RawBytes;
import tessera.formats.expressions.Values;

/** Some records, by column. A format fills the same batch again and again, with no allocation. */
public final class RecordBatch {
  public static final int CAPACITY = 1024;

  /** This many bytes after any text may be loaded, so that it can be read a word at a time. */
  public static final int PADDING_BYTES = 64;

  /** One column's values. Its type decides which arrays are filled. */
  public static final class Column {
    public final ValueType type;

    /** True for a null, an absent field, or an empty CSV field without quotes. */
    public boolean[] missing = {};

    /** For text, its range in {@link RecordBatch#bytes}; for a list, in {@link #elements}. */
    public int[] starts = {};

    public int[] ends = {};

    /** For text, true if it spells another type, as a number in JSON does. */
    public boolean[] literal = {};

    /** An unsigned 64-bit integer is given as its bits. */
    public long[] integers = {};

    public double[] reals = {};

    /** Each is an Instant, or a LocalDate. */
    public Temporal[] times = {};

    /** If not null, it holds the elements of these lists. A null among them is NaN. */
    public float @Nullable [] floats;

    /** From here on the type that the reals were stored in lacks some whole numbers. */
    public long exactBelow = 1L << 53;

    /** Of a column of decimals, the exact values of {@link #reals}; otherwise empty. */
    private BigDecimal[] decimals = {};

    private @Nullable Column elements;

    private Column(ValueType type) {
      this.type = type;
      reserve(CAPACITY - 1);
    }

    /** The elements of all the lists, end to end. */
    public Column elements() {
      return Objects.requireNonNull(elements);
    }

    /** Of a column of numbers. A null is NaN. */
    public double number(int index) {
      if (missing[index]) {
        return Double.NaN;
      } else if (type == ValueType.REAL) {
        return reals[index];
      }
      long whole = integers[index];
      return type == ValueType.UINT64 && whole < 0 ? 0x1p64 + (double) whole : (double) whole;
    }

    /** Of a column of reals, in the precision in which it was stored. */
    private Number real(int index) {
      if (hasDecimals()) {
        return decimals[index];
      } else if (exactBelow <= 1L << Float.PRECISION) {
        return (float) reals[index];
      }
      return reals[index];
    }

    boolean hasDecimals() {
      return decimals.length > 0;
    }

    /** Of a column of numbers or booleans. */
    String numberAsText(int index) {
      return switch (type) {
        case REAL ->
            hasDecimals() ? decimals[index].toPlainString() : Double.toString(reals[index]);
        case UINT64 -> Long.toUnsignedString(integers[index]);
        case TIME -> Values.time(times[index]).toString();
        case BOOLEAN -> Boolean.toString(integers[index] != 0);
        default -> Long.toString(integers[index]);
      };
    }

    /**
     * Of a column of reals that holds ids, as pandas and warehouses write them. An unsigned one is
     * given as its bits.
     *
     * @throws BadRecordException unless it is a whole number that surely has all its digits
     */
    public long wholeNumber(int index) {
      if (decimals.length == 0) {
        if (reals[index] != Math.rint(reals[index]) || Math.abs(reals[index]) >= exactBelow) {
          throw new BadRecordException(
              "ids that are whole numbers below %d, since a larger float has lost digits"
                  .formatted(exactBelow));
        }
        return (long) reals[index];
      }
      BigInteger whole = decimals[index].toBigInteger();
      if (new BigDecimal(whole).compareTo(decimals[index]) != 0
          || whole.bitLength() > Long.SIZE - (whole.signum() < 0 ? 1 : 0)) {
        throw new BadRecordException(
            "ids that are whole numbers of 64 bits (--ids text takes any)");
      }
      return whole.longValue();
    }

    /** For formats: sets a value whose text must keep all its digits. */
    public void setDecimal(int index, BigDecimal value) {
      if (decimals.length < reals.length) {
        decimals = Arrays.copyOf(decimals, reals.length);
      }
      decimals[index] = value;
      reals[index] = value.doubleValue();
    }

    /** For formats: the column that is to hold the elements of these lists. */
    public Column elementsOfType(ValueType element) {
      elements = elements == null ? new Column(element) : elements;
      return elements;
    }

    /** For formats: gives a record the value of the one before it. */
    public void repeat(int record) {
      missing[record] = missing[record - 1];
      if (type == ValueType.TEXT) {
        starts[record] = starts[record - 1];
        ends[record] = ends[record - 1];
        literal[record] = literal[record - 1];
      } else if (type == ValueType.REAL) {
        reals[record] = reals[record - 1];
        if (hasDecimals()) {
          decimals[record] = decimals[record - 1];
        }
      } else if (type == ValueType.TIME) {
        times[record] = times[record - 1];
      } else {
        integers[record] = integers[record - 1];
      }
    }

    /** For formats: makes room for a value. */
    public void reserve(int index) {
      if (index >= missing.length) {
        int capacity = Math.max(index + 1, 2 * missing.length);
        missing = Arrays.copyOf(missing, capacity);
        starts = Arrays.copyOf(starts, type == ValueType.TEXT || type.isList() ? capacity : 0);
        ends = Arrays.copyOf(ends, starts.length);
        literal = Arrays.copyOf(literal, starts.length);
        integers =
            Arrays.copyOf(integers, type.isInteger() || type == ValueType.BOOLEAN ? capacity : 0);
        reals = Arrays.copyOf(reals, type == ValueType.REAL ? capacity : 0);
        times = Arrays.copyOf(times, type == ValueType.TIME ? capacity : 0);
      }
    }
  }

  private final Column[] columns;
  private final BadRecordLog log;
  private final RecordSink sink;

  private final long[] positions = new long[CAPACITY];

  // For text and CSV, each record's range in the bytes.
  private final int[] recordStarts = new int[CAPACITY];
  private final int[] recordEnds = new int[CAPACITY];

  private final boolean[] continuesRow = new boolean[CAPACITY];
  private final boolean[] emptyRow = new boolean[CAPACITY];
  private final boolean[] nullList = new boolean[CAPACITY];

  /** Whether each record is an element of a row's list. See {@link RecordSink#explodesLists}. */
  public boolean exploded;

  /** Whether a byte-order mark at the start of a line is part of its first field. */
  boolean keepsMarks;

  private boolean parquet;
  private int fieldsOfFirst;
  private boolean printable;
  private byte[] bytes = new byte[PADDING_BYTES];
  private int usedBytes;
  private int count;

  public RecordBatch(List<ValueType> types, BadRecordLog log, RecordSink sink) {
    columns = types.stream().map(Column::new).toArray(Column[]::new);
    this.log = log;
    this.sink = sink;
  }

  public int count() {
    return count;
  }

  /** In text and CSV, how many fields the first record has, whether or not they were selected. */
  public int fieldsOfFirst() {
    return fieldsOfFirst;
  }

  /** Whether all the records' text is known to be printable ASCII, so that it needs no check. */
  public boolean isPrintable() {
    return printable;
  }

  /**
   * Says whether the record at index {@link #count} is. A format says it of all records, or of
   * none.
   */
  void notePrintable(boolean known) {
    printable = known && (printable || count == 0);
  }

  /** How many of the split's records have been bad, up to the last that the sink has been given. */
  public long rejectedSoFar() {
    return log.count();
  }

  /** A column, by its place in the {@link Selection}. */
  public Column column(int index) {
    return columns[index];
  }

  /** A value that is no list, as an expression sees it. */
  public @Nullable Object valueAt(int column, int record) {
    Column values = columns[column];
    if (values.missing[record]) {
      return null;
    }
    return switch (values.type) {
      case TEXT -> {
        Object text = RawBytes.decode(bytes, values.starts[record], values.ends[record]);
        yield values.literal[record] ? Values.ofLiteral(text.toString()) : text;
      }
      case TIME -> values.times[record];
      case BOOLEAN -> values.integers[record] != 0;
      case REAL -> values.real(record);
      case UINT64 -> Values.number(values.numberAsText(record));
      default -> values.integers[record];
    };
  }

  /** Holds the text of all columns. */
  public byte[] bytes() {
    return bytes;
  }

  /** Whether the record is on the first line of a text or CSV file. */
  public boolean isFirstLine(int record) {
    return !parquet && positions[record] <= TextWindow.BYTE_ORDER_MARK_BYTES;
  }

  /** A record's byte offset in the whole text, or the number of a Parquet row from 1. */
  public long position(int record) {
    return positions[record];
  }

  /** Where a record is, for a message. */
  public String placeOf(String file, int record) {
    return file + (parquet ? ": row " : ": byte ") + position(record);
  }

  /** Reports a record that the sink skips because of one column's value. Call it in their order. */
  public void reject(int record, int column, String expected) {
    Column values = columns[column];
    if (parquet) {
      log.add(positions[record], "row", expected, show(values, record));
    } else if (exploded) {
      log.addText(positions[record], expected, bytes, values.starts[record], values.ends[record]);
    } else {
      log.addText(positions[record], expected, bytes, recordStarts[record], recordEnds[record]);
    }
  }

  /** Whether a value is stated to be null or empty, and not just left off the end of its line. */
  public boolean isNull(int record, int column) {
    Column values = columns[column];
    return values.missing[record] && (parquet || values.starts[record] != recordEnds[record]);
  }

  /** Whether the record has the row of the one before it, which may be in the last batch. */
  public boolean continuesRow(int record) {
    return continuesRow[record];
  }

  /** Whether the record stands for a row whose list is null or empty, and so has no element. */
  public boolean isEmptyRow(int record) {
    return emptyRow[record];
  }

  /** Whether it is such a record, and its list is null. */
  public boolean hasNullList(int record) {
    return emptyRow[record] && nullList[record];
  }

  /** A record as an error message shows it: its text, or in Parquet the columns that were read. */
  public String show(int record) {
    return !parquet
        ? Printable.quotedLine(bytes, recordStarts[record], recordEnds[record])
        : Arrays.stream(columns)
            .map(column -> show(column, record))
            .collect(Collectors.joining(", ", "(", ")"));
  }

  private String show(Column column, int record) {
    if (column.missing[record]) {
      return "null";
    }
    return switch (column.type) {
      case TEXT -> Printable.quoted(bytes, column.starts[record], column.ends[record]);
      case LIST, NUMBER_LIST -> "a list of " + (column.ends[record] - column.starts[record]);
      default -> column.numberAsText(record);
    };
  }

  /** For formats: makes room for more text in {@link #bytes}, and returns where it goes. */
  public int allocate(int length) {
    int needed = Math.addExact(usedBytes + PADDING_BYTES, length);
    if (needed > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(needed, 2 * bytes.length));
    }
    usedBytes += length;
    return usedBytes - length;
  }

  /** For formats: copies a value into {@link #bytes}. */
  public void setText(Column column, int index, ByteBuffer text) {
    column.starts[index] = allocate(text.remaining());
    column.ends[index] = column.starts[index] + text.remaining();
    text.get(bytes, column.starts[index], text.remaining());
  }

  /** The same for a range of an array. */
  public void setText(Column column, int index, byte[] text, int start, int end) {
    int at = allocate(end - start);
    column.starts[index] = at;
    column.ends[index] = at + end - start;
    ShortStrings.copy(text, start, bytes, at, end - start);
  }

  /** For formats: describes the record at index {@link #count}. */
  public void markElement(boolean continues, boolean empty, boolean isNull) {
    nullList[count] = isNull;
    continuesRow[count] = continues;
    emptyRow[count] = empty;
  }

  /** For formats: adds the Parquet record whose values were put at index {@link #count}. */
  public void addRow(long number) {
    parquet = true;
    positions[count++] = number;
  }

  /** For formats: adds further elements of the last Parquet record's row, up to an index. */
  public void continueRow(int end) {
    for (int record = count; record < end; record++) {
      continuesRow[record] = true;
      emptyRow[record] = false;
      positions[record] = positions[count - 1];
    }
    count = end;
  }

  boolean isOfParquet() {
    return parquet;
  }

  public int usedBytes() {
    return usedBytes;
  }

  /** Has the ranges refer to a format's own buffer. Any in the batch must be in it too. */
  void borrow(byte[] text) {
    bytes = text;
  }

  /** As {@link #addLine(long, int, int)}, for a line of these fields. */
  void addLine(long position, int start, int end, FieldRanges fields) {
    fieldsOfFirst = count == 0 ? fields.count : fieldsOfFirst;
    notePrintable(fields.printable);
    if (!fields.printable
        && !keepsMarks
        && TextWindow.isByteOrderMark(bytes, start)
        && sink.content().hasMarkers()) {
      for (Column column : columns) {
        if (column.starts[count] == start && !column.missing[count]) {
          column.starts[count] += TextWindow.BYTE_ORDER_MARK_BYTES;
          column.missing[count] = column.starts[count] == column.ends[count];
        }
      }
    }
    addLine(position, start, end);
  }

  /** For formats: adds the line whose fields were put at index {@link #count}. */
  public void addLine(long position, int start, int end) {
    locate(position, start, end);
    if (++count == CAPACITY) {
      flush();
    }
  }

  /** Says where the line at index {@link #count} is, without adding it. */
  void locate(long position, int start, int end) {
    positions[count] = position;
    recordStarts[count] = start;
    recordEnds[count] = end;
  }

  /** For formats: hands the records over. */
  public void flush() {
    if (count > 0) {
      sink.accept(this);
    }
    count = 0;
    usedBytes = 0;
  }
}
