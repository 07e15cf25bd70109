package tessera.formats.records;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tessera.api.BadInputException;
import tessera.api.FileInput;
import tessera.core.input.Split;
import tessera.formats.records.RecordBatch.Column;
import tessera.internal.ByteSink;
import tessera.internal.ByteSource;
import tessera.internal.Varints;

/**
 * Encodes the batches of one split as a serving job saves them, and hands them to a sink again.
 *
 * <pre>
 * batch    whether it is of Parquet, the columns' types, and the records after their number
 * record   its position as a difference from the last, and a value for each column
 * value    a mark, and unless it is null or left out: a text after its length, a varint, a double, a decimal
 *          as text, or the type and the number of a list's elements and then those values
 * </pre>
 */
public final class SavedBatches {
  private static final int NULL = 0;
  private static final int PRESENT = 1;
  private static final int DECIMAL = 2;

  /** A text that spells a number or boolean of JSON. */
  private static final int LITERAL = 3;

  /** A last member that a record of JSON does not state. */
  private static final int LEFT_OUT = 4;

  /** A type is saved as its place here. */
  private static final List<ValueType> TYPES = List.of(ValueType.values());

  private final String file;
  private final BadRecordLog log;
  private final RecordSink sink;
  private @Nullable RecordBatch batch;

  /** How many elements each column's lists have so far in the batch. */
  private int[] elements = {};

  /** For reading. The settings say how many records the sink may reject. */
  public SavedBatches(String file, FileInput settings, RecordSink sink) {
    this.file = file;
    this.sink = sink;
    log = new BadRecordLog(new Split(file, 0, 0, 0, "", List.of(), settings));
  }

  public static void encode(RecordBatch batch, int columns, ByteSink out) {
    out.writeBoolean(batch.isOfParquet());
    out.writeVarint(columns);
    for (int column = 0; column < columns; column++) {
      out.write(TYPES.indexOf(batch.column(column).type));
    }
    out.writeVarint(batch.count());
    for (int record = 0; record < batch.count(); record++) {
      out.writeVarint(batch.position(record) - (record == 0 ? 0 : batch.position(record - 1)));
      for (int column = 0; column < columns; column++) {
        if (column == columns - 1
            && batch.column(column).missing[record]
            && !batch.isNull(record, column)) {
          out.write(LEFT_OUT);
        } else {
          encode(batch.column(column), record, batch.bytes(), out);
        }
      }
    }
  }

  private static void encode(Column column, int at, byte[] text, ByteSink out) {
    if (column.missing[at]) {
      out.write(NULL);
      return;
    } else if (column.hasDecimals()) {
      byte[] digits = column.numberAsText(at).getBytes(US_ASCII);
      out.write(DECIMAL);
      out.writeWithLength(digits, 0, digits.length);
      return;
    }
    out.write((column.type == ValueType.TEXT && column.literal[at]) ? LITERAL : PRESENT);
    if (column.type == ValueType.TEXT) {
      out.writeWithLength(text, column.starts[at], column.ends[at] - column.starts[at]);
    } else if (column.type == ValueType.REAL) {
      out.writeLong(Double.doubleToRawLongBits(column.reals[at]));
    } else if (column.type.isList()) {
      out.write(TYPES.indexOf(column.elements().type));
      out.writeVarint(column.ends[at] - column.starts[at]);
      for (int element = column.starts[at]; element < column.ends[at]; element++) {
        encode(column.elements(), element, text, out);
      }
    } else {
      out.writeVarint(Varints.zigzag(column.integers[at]));
    }
  }

  /** Gives the sink what {@link #encode(RecordBatch, int, ByteSink)} was given. */
  public void replay(ByteSource in) throws IOException {
    boolean parquet = in.readBoolean();
    List<ValueType> types = new ArrayList<>();
    for (int columns = Varints.readLength(in); columns > 0; columns--) {
      types.add(readType(in));
    }
    RecordBatch open =
        Optional.ofNullable(batch)
            .filter(
                last ->
                    IntStream.range(0, types.size())
                        .allMatch(at -> last.column(at).type == types.get(at)))
            .orElseGet(() -> new RecordBatch(types, log, sink));
    batch = open;
    elements = new int[types.size()];
    try {
      long position = 0;
      for (int records = Varints.readLength(in); records > 0; records--) {
        position += Varints.read(in);
        addRecord(open, parquet, position, in);
      }
      open.flush();
    } catch (BadRecordLog.LimitExceeded e) {
      throw new BadInputException(
          "%s: %s %d: the job's code now rejects a record of its saved input: %s"
              .formatted(file, parquet ? "row" : "byte", e.position, e.getMessage()));
    }
  }

  private void addRecord(RecordBatch open, boolean parquet, long position, ByteSource in)
      throws IOException {
    int start = open.usedBytes();
    for (int column = 0; column < elements.length; column++) {
      if (!parquet && column > 0) {
        // A message shows the fields as a line.
        int tab = open.allocate(1);
        open.bytes()[tab] = '\t';
      }
      Column values = open.column(column);
      int mark = decode(open, column, values, open.count(), in);
      if (!parquet && values.missing[open.count()] && values.starts.length > 0) {
        // RecordBatch.isNull tells the two apart by this.
        values.starts[open.count()] = mark == LEFT_OUT ? open.usedBytes() : start;
        values.ends[open.count()] = values.starts[open.count()];
      }
    }
    if (parquet) {
      open.addRow(position);
    } else {
      open.addLine(position, start, open.usedBytes());
    }
  }

  /** Returns the value's mark. */
  private int decode(RecordBatch open, int index, Column column, int at, ByteSource in)
      throws IOException {
    int mark = in.readByte();
    column.reserve(at);
    column.missing[at] = mark == NULL || mark == LEFT_OUT;
    if (column.missing[at]) {
      return mark;
    } else if (mark == DECIMAL) {
      int length = Varints.readLength(in);
      column.setDecimal(
          at, new BigDecimal(new String(in.array(), in.take(length), length, US_ASCII)));
    } else if (column.type == ValueType.TEXT) {
      int length = Varints.readLength(in);
      column.literal[at] = mark == LITERAL;
      column.starts[at] = open.allocate(length);
      column.ends[at] = column.starts[at] + length;
      in.readFully(open.bytes(), column.starts[at], length);
    } else if (column.type == ValueType.REAL) {
      column.reals[at] = Double.longBitsToDouble(in.readLong());
    } else if (column.type.isList()) {
      Column values = column.elementsOfType(readType(in));
      column.starts[at] = elements[index];
      for (int count = Varints.readLength(in); count > 0; count--) {
        decode(open, index, values, elements[index]++, in);
      }
      column.ends[at] = elements[index];
    } else {
      column.integers[at] = Varints.unzigzag(Varints.read(in));
    }
    return mark;
  }

  private static ValueType readType(ByteSource in) throws IOException {
    return TYPES.get(in.readByte());
  }
}
