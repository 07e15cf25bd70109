package tessera.formats.vectors;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import tessera.api.BadRecordException;
import tessera.api.Output;
import tessera.core.input.Dialect.Splitting;
import tessera.formats.records.Content;
import tessera.formats.records.LineParser;
import tessera.formats.records.OutputLimits;
import tessera.formats.records.RecordBatch;
import tessera.formats.records.RecordSink;
import tessera.formats.records.Schema;
import tessera.formats.records.Selection;
import tessera.formats.records.ValueType;

/** Takes the vectors out of the records of one split, in any {@link VectorColumns}. */
final class RecordVectors implements RecordSink {
  private static final Pattern BETWEEN_ELEMENTS = Pattern.compile("[\\s,]+");

  private final Output.Format outputFormat;
  private final VectorLayout layout;
  private final VectorColumns columns;
  private final int first;
  private final boolean textIds;
  private final RowRange rows;
  private final VectorSink sink;
  private final Runnable beforeBatch;

  private float[] vector;

  private final boolean anyLength;
  private long good;

  /** With 0 dimensions, vectors of any length are handed over. */
  RecordVectors(
      Output.Format outputFormat,
      VectorLayout layout,
      int dimensions,
      boolean textIds,
      RowRange rows,
      Runnable beforeBatch,
      VectorSink sink) {
    this.outputFormat = outputFormat;
    this.layout = layout;
    this.textIds = textIds;
    this.rows = rows;
    this.beforeBatch = beforeBatch;
    this.sink = sink;
    columns = layout.columns();
    first = columns.id().isPresent() ? 1 : 0;
    vector = new float[dimensions];
    anyLength = dimensions == 0;
  }

  @Override
  public Content content() {
    return VectorLayout.CONTENT;
  }

  @Override
  public List<String> optionalColumns(Schema.Format format) {
    return layout.lateColumns();
  }

  @Override
  public boolean isComment(byte[] text, int start, int end) {
    return !layout.isVector(new String(text, start, end - start, ISO_8859_1));
  }

  @Override
  public LineParser inFrontOf(
      LineParser general, Splitting splitting, int comment, int headerBytes) {
    return VectorLayout.parserOf(layout.lines(), general);
  }

  @Override
  public boolean takesFloats() {
    return columns.shape() == VectorColumns.Shape.LIST;
  }

  @Override
  public RowRange rows() {
    return rows;
  }

  @Override
  public Selection select(Schema schema) {
    int fields = schema.hasNames() ? schema.fields().size() : layout.fields();
    return new Selection(
        columns.all(),
        textIds ? first : 0,
        fields,
        fields,
        fields + " fields, as the first line has");
  }

  @Override
  public void accept(RecordBatch batch) {
    beforeBatch.run();
    for (int record = 0; record < batch.count(); record++) {
      int column = 0;
      try {
        requireId(batch, record);
        column = first;
        switch (columns.shape()) {
          case LIST -> readList(batch.column(first), record);
          case SPELT_LIST -> readSpelt(textOf(batch, first, record).strip());
          case WIDE -> readWide(batch, record);
          case SPARSE -> readSparse(batch, record);
        }
        VectorSink.requireValid(vector, sink.needsDirection());
      } catch (BadRecordException e) {
        batch.reject(record, column, String.valueOf(e.getMessage()).replaceFirst(", found .*", ""));
        continue;
      }
      sink.add(vector, good++ + batch.rejectedSoFar(), first == 0 ? null : batch, record);
    }
  }

  private void requireId(RecordBatch batch, int record) {
    RecordBatch.Column ids = batch.column(0);
    if (first > 0 && ids.missing[record]) {
      throw new BadRecordException("an id");
    } else if (first > 0 && ids.type == ValueType.TEXT) {
      OutputLimits.require(outputFormat, batch.bytes(), ids.starts[record], ids.ends[record]);
    } else if (first > 0
        && ids.type == ValueType.REAL
        && ids.wholeNumber(record) < 0
        && ids.reals[record] > 0) {
      throw new BadRecordException("ids below 2^63 (--ids text takes any)");
    }
  }

  private void requireLength(long length) {
    if (anyLength && length > 0 && length <= PointFiles.MAX_DIMENSIONS) {
      vector = new float[(int) length];
    } else if (length != vector.length || length == 0) {
      throw new BadRecordException(
          anyLength
              ? "a vector"
              : vector.length + " dimensions, as most of the first vectors have");
    }
  }

  private void readList(RecordBatch.Column lists, int record) {
    requireLength(lists.ends[record] - lists.starts[record]);
    if (lists.floats != null) {
      System.arraycopy(lists.floats, lists.starts[record], vector, 0, vector.length);
      return;
    }
    for (int i = 0; i < vector.length; i++) {
      vector[i] = (float) lists.elements().number(lists.starts[record] + i);
    }
  }

  private void readSpelt(String list) {
    int bracket = list.matches("(?s)\\[.*]|\\{.*}") ? 1 : 0;
    if (bracket == 0 && !list.matches("[-+.0-9eE, ]+")) {
      throw new BadRecordException("a list of numbers");
    }
    String[] elements =
        BETWEEN_ELEMENTS.split(list.substring(bracket, list.length() - bracket).strip(), -1);
    requireLength(elements.length);
    for (int i = 0; i < vector.length; i++) {
      vector[i] = parse(elements[i]);
    }
  }

  private void readWide(RecordBatch batch, int record) {
    requireLength(columns.elements().size());
    for (int i = 0; i < vector.length; i++) {
      vector[i] = (float) numberAt(batch, batch.column(first + i), record);
    }
  }

  private void readSparse(RecordBatch batch, int record) {
    RecordBatch.Column values = batch.column(first);
    RecordBatch.Column indices = batch.column(first + 1);
    RecordBatch.Column size = batch.column(first + 2);
    if (indices.missing[record]) {
      readList(values, record);
      if (!size.missing[record] && numberAt(batch, size, record) != vector.length) {
        throw new BadRecordException("the indices of a sparse vector");
      }
      return;
    }
    requireLength((long) numberAt(batch, size, record));
    if (!indices.type.isList()) {
      throw new BadRecordException("a list of indices");
    }
    int count = indices.ends[record] - indices.starts[record];
    if (count != values.ends[record] - values.starts[record]) {
      throw new BadRecordException("as many values as indices");
    }
    Arrays.fill(vector, 0);
    for (int i = 0, last = -1; i < count; i++) {
      double index = numberAt(batch, indices.elements(), indices.starts[record] + i);
      if (!(index > last && index < vector.length)) {
        throw new BadRecordException("ascending indices below the vector's size");
      }
      last = (int) index;
      vector[last] = (float) values.elements().number(values.starts[record] + i);
    }
  }

  private static double numberAt(RecordBatch batch, RecordBatch.Column values, int record) {
    return values.type == ValueType.TEXT
        ? parse(textOf(batch, values, record))
        : values.number(record);
  }

  /** Java would take "3d" and "3f" for 3. */
  private static float parse(String number) {
    try {
      if (!number.isBlank()
          && "dDfF".indexOf(number.stripTrailing().charAt(number.stripTrailing().length() - 1))
              < 0) {
        return Float.parseFloat(number);
      }
    } catch (NumberFormatException _) {
      // A bad record like any other, below.
    }
    throw new BadRecordException("numbers");
  }

  static String textOf(RecordBatch batch, int column, int record) {
    return textOf(batch, batch.column(column), record);
  }

  private static String textOf(RecordBatch batch, RecordBatch.Column values, int record) {
    return values.missing[record]
        ? ""
        : new String(
            batch.bytes(),
            values.starts[record],
            values.ends[record] - values.starts[record],
            ISO_8859_1);
  }
}
