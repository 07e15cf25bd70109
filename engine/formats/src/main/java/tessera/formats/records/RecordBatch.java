package tessera.formats.records;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;

/** Some records, by column. A format fills the same batch again and again, with no allocation. */
public final class RecordBatch {
  public static final int CAPACITY = 1024;

  /** This many bytes after any text may be loaded, so that it can be read a word at a time. */
  public static final int PADDING_BYTES = 64;

  /** One column's values. Its type decides which arrays are filled. */
  public static final class Column {
    public final ValueType type;

    /** True for a null, an absent field, or an empty CSV field without quotes. */
    public final boolean[] missing = new boolean[CAPACITY];

    /** For text, its range in {@link RecordBatch#bytes}; for a list, in {@link #elements}. */
    public final int[] starts;

    public final int[] ends;

    /** An unsigned 64-bit integer is given as its bits. */
    public final long[] integers;

    public final double[] reals;

    private double[] elements = {};

    public Column(ValueType type) {
      this.type = type;
      starts = new int[type == ValueType.TEXT || type == ValueType.NUMBER_LIST ? CAPACITY : 0];
      ends = new int[starts.length];
      integers = new long[type.isInteger() ? CAPACITY : 0];
      reals = new double[type == ValueType.REAL ? CAPACITY : 0];
    }

    /** The elements of all the lists, end to end. A null element is NaN. */
    public double[] elements() {
      return elements;
    }

    /** For formats: sets an element that is at most one past the last. */
    public void setElement(int index, double value) {
      if (index == elements.length) {
        elements = Arrays.copyOf(elements, Math.max(CAPACITY, 2 * index));
      }
      elements[index] = value;
    }
  }

  private final Column[] columns;
  private final BadRecordLog log;
  private final RecordSink sink;

  // For text and CSV, each record's place in the whole text, and its range in the bytes.
  private final long[] positions = new long[CAPACITY];
  private final int[] recordStarts = new int[CAPACITY];
  private final int[] recordEnds = new int[CAPACITY];

  /** For Parquet, the number of the first row from 1; otherwise 0. */
  private long firstRow;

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

  /** A column, by its place in the {@link Selection}. */
  public Column column(int index) {
    return columns[index];
  }

  /** Holds the text of all columns. */
  public byte[] bytes() {
    return bytes;
  }

  /** Whether the record is on the first line of a text or CSV file. */
  public boolean isFirstLine(int record) {
    return firstRow == 0 && positions[record] <= TextWindow.BYTE_ORDER_MARK_BYTES;
  }

  /** A record's byte offset in the whole text, or the number of a Parquet row from 1. */
  public long position(int record) {
    return firstRow == 0 ? positions[record] : firstRow + record;
  }

  /** Where a record is, for a message. */
  public String placeOf(String file, int record) {
    return file + (firstRow == 0 ? ": byte " : ": row ") + position(record);
  }

  /** Reports a record that the sink skips because of one column's value. Call it in their order. */
  public void reject(int record, int column, String expected) {
    if (firstRow == 0) {
      log.addText(positions[record], expected, bytes, recordStarts[record], recordEnds[record]);
    } else {
      log.addRow(firstRow + record, expected, show(columns[column], record));
    }
  }

  /** A record as an error message shows it: its text, or in Parquet the columns that were read. */
  public String show(int record) {
    return firstRow == 0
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
      case NUMBER_LIST -> "a list of " + (column.ends[record] - column.starts[record]);
      case REAL -> Double.toString(column.reals[record]);
      case UINT64 -> Long.toUnsignedString(column.integers[record]);
      default -> Long.toString(column.integers[record]);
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

  /** For formats: hands over rows that were filled column by column. */
  public void flushRows(long first, int rows) {
    firstRow = first;
    count = rows;
    flush();
  }

  int usedBytes() {
    return usedBytes;
  }

  /** Has the ranges refer to a format's own buffer. The batch must be empty. */
  void borrow(byte[] text) {
    bytes = text;
  }

  /** Adds the line whose fields were put at index {@link #count}. */
  void addLine(long position, int start, int end) {
    positions[count] = position;
    recordStarts[count] = start;
    recordEnds[count] = end;
    if (++count == CAPACITY) {
      flush();
    }
  }

  void flush() {
    if (count > 0) {
      sink.accept(this);
    }
    count = 0;
    usedBytes = 0;
  }
}
