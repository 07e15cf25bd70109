package tessera.formats.vectors;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tessera.api.BadRecordException;
import tessera.api.FileInput;
import tessera.api.Output;
import tessera.core.input.Split;
import tessera.core.spi.FileStore;
import tessera.formats.records.Content;
import tessera.formats.records.InputKind;
import tessera.formats.records.OutputLimits;
import tessera.formats.records.RecordBatch;
import tessera.formats.records.RecordFiles;
import tessera.formats.records.RecordSink;
import tessera.formats.records.Schema;
import tessera.formats.records.Selection;
import tessera.formats.records.ValueType;

/** Takes the vectors out of the records of one split, in any {@link VectorColumns}. */
final class RecordVectors implements RecordSink {
  private static final Content TEXT = Content.of(Content.Kind.VECTORS, 2);
  private static final Pattern BETWEEN_ELEMENTS = Pattern.compile("[\\s,]+");

  /** What the start of a file shows. */
  record Start(VectorColumns columns, int fields) {}

  /** The same, with its columns and their types. */
  record Described(Schema schema, Start start) {}

  private final Output.Format outputFormat;
  private final Start start;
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
      Start start,
      int dimensions,
      boolean textIds,
      RowRange rows,
      Runnable beforeBatch,
      VectorSink sink) {
    this.outputFormat = outputFormat;
    this.start = start;
    this.textIds = textIds;
    this.rows = rows;
    this.beforeBatch = beforeBatch;
    this.sink = sink;
    columns = start.columns;
    first = columns.id().isPresent() ? 1 : 0;
    vector = new float[dimensions];
    anyLength = dimensions == 0;
  }

  /** What the start of a file shows, unless it has no records. */
  static Optional<Start> startOf(RecordFiles files, PointFile file, FileInput input)
      throws IOException {
    return file.encoding() == PointFile.Encoding.PARQUET
        ? Optional.of(new Start(VectorColumns.ofList(file.columns()), 0))
        : describe(files, file.entry(), input)
            .map(Described::start)
            .map(
                start ->
                    file.columns().isEmpty()
                        ? start
                        : new Start(
                            new VectorColumns(
                                start.columns.id(), start.columns.shape(), file.columns()),
                            start.fields));
  }

  /** Looks at the columns of a file, unless it has no records. */
  static Optional<Described> describe(RecordFiles files, FileStore.Entry file, FileInput input)
      throws IOException {
    Split split = new PointFile(file, PointFile.Encoding.RECORDS, 0, 0, List.of()).splitIn(input);
    Probe probe = new Probe();
    // The first look tells how many fields a line has, and the second what they hold.
    files.sample(List.of(split), probe);
    if (probe.schema != null && !probe.schema.isTyped() && probe.width > 1) {
      files.sample(List.of(split), probe);
    }
    Schema schema = probe.schema;
    if (schema == null || (!schema.isTyped() && probe.lines.isEmpty())) {
      return Optional.empty();
    }
    List<String> first = schema.isTyped() ? List.of() : probe.lines.getFirst();
    VectorColumns columns = VectorColumns.choose(schema, input.columns(), first);
    if (!schema.isTyped() && !schema.hasNames()) {
      if (input.columns().isEmpty()) {
        RowNumbers.refuse(schema.location(), probe.lines);
      }
      NumberedHeader.refuse(schema.location(), columns, probe.lines);
    }
    return Optional.of(new Described(schema, new Start(columns, probe.width)));
  }

  /** How a file of records would be read. */
  static InputKind kindOf(RecordFiles files, Split split) throws IOException {
    return files.kindOf(split, new Probe());
  }

  private static final class Probe implements RecordSink {
    @Nullable Schema schema;
    int width = 1;
    List<List<String>> lines = List.of();

    @Override
    public Content content() {
      return TEXT;
    }

    @Override
    public Selection select(Schema found) {
      schema = found;
      if (found.isTyped()) {
        throw new EndOfSample();
      }
      return new Selection(
          IntStream.range(0, width).boxed().toList(), 0, 1, Integer.MAX_VALUE, "a vector");
    }

    @Override
    public void accept(RecordBatch batch) {
      lines =
          IntStream.range(0, Math.min(batch.count(), NumberedHeader.SAMPLED_LINES))
              .mapToObj(record -> fieldsOf(batch, record))
              .toList();
      width = batch.fieldsOfFirst();
      throw new EndOfSample();
    }

    private List<String> fieldsOf(RecordBatch batch, int record) {
      return IntStream.range(0, width).mapToObj(column -> textOf(batch, column, record)).toList();
    }
  }

  @Override
  public Content content() {
    return TEXT;
  }

  @Override
  public RowRange rows() {
    return rows;
  }

  @Override
  public Selection select(Schema schema) {
    int fields = schema.hasNames() ? schema.fields().size() : start.fields;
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
        VectorSink.requireFinite(vector);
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
    for (int i = 0; i < vector.length; i++) {
      vector[i] = (float) lists.elements().number(lists.starts[record] + i);
    }
  }

  private void readSpelt(String list) {
    if (!list.matches("(?s)\\[.*]|\\{.*}")) {
      throw new BadRecordException("a list of numbers");
    }
    String[] elements = BETWEEN_ELEMENTS.split(list.substring(1, list.length() - 1).strip(), -1);
    requireLength(elements.length);
    for (int i = 0; i < vector.length; i++) {
      vector[i] = parse(elements[i]);
    }
  }

  private void readWide(RecordBatch batch, int record) {
    requireLength(columns.elements().size());
    for (int i = 0; i < vector.length; i++) {
      vector[i] = (float) numberAt(batch, first + i, record);
    }
  }

  private void readSparse(RecordBatch batch, int record) {
    RecordBatch.Column values = batch.column(first);
    RecordBatch.Column indices = batch.column(first + 1);
    if (indices.missing[record]) {
      readList(values, record);
      return;
    }
    requireLength((long) numberAt(batch, first + 2, record));
    int count = indices.ends[record] - indices.starts[record];
    if (count != values.ends[record] - values.starts[record]) {
      throw new BadRecordException("as many values as indices");
    }
    Arrays.fill(vector, 0);
    for (int i = 0, last = -1; i < count; i++) {
      double index = indices.elements().number(indices.starts[record] + i);
      if (!(index > last && index < vector.length)) {
        throw new BadRecordException("ascending indices below the vector's size");
      }
      last = (int) index;
      vector[last] = (float) values.elements().number(values.starts[record] + i);
    }
  }

  private static double numberAt(RecordBatch batch, int column, int record) {
    RecordBatch.Column values = batch.column(column);
    return values.type == ValueType.TEXT
        ? parse(textOf(batch, column, record))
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

  private static String textOf(RecordBatch batch, int column, int record) {
    RecordBatch.Column values = batch.column(column);
    return values.missing[record]
        ? ""
        : new String(
            batch.bytes(),
            values.starts[record],
            values.ends[record] - values.starts[record],
            ISO_8859_1);
  }
}
