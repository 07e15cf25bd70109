package tessera.formats.edges;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import tessera.api.FileInput;
import tessera.core.input.Split;
import tessera.formats.edges.EdgeReader.Columns;
import tessera.formats.records.BadRecordLog;
import tessera.formats.records.LineParser;
import tessera.formats.records.RecordBatch;
import tessera.formats.records.RecordFiles;
import tessera.formats.records.RecordSink;
import tessera.formats.records.Schema;
import tessera.formats.records.Selection;
import tessera.formats.records.ValueType;

/** Turns the records of one split into edges, with {@link NumericIds} or {@link TextIds}. */
abstract sealed class EdgeRecords implements RecordSink {
  final Split split;
  final Columns kind;
  final SeenIds seen = new SeenIds();
  final LineFields fields;
  private final int idColumns;
  private Schema.Format format = Schema.Format.TEXT;
  private Selection selection = new Selection(List.of(), 0, 0, 0, "");

  private EdgeRecords(Split split, Columns kind) {
    this.split = split;
    this.kind = kind;
    idColumns = kind.areEdges() ? 2 : 1;
    fields = new LineFields(kind, seen);
  }

  ReadSummary summary(RecordFiles.Result read) {
    return seen.summary(split.location(), read);
  }

  @Override
  public final Selection select(Schema schema) {
    format = schema.format();
    selection =
        new ColumnChoice(schema, kind, split.settings().columns(), this instanceof TextIds)
            .select();
    return selection;
  }

  @Override
  public List<String> adviceFor(String line) {
    List<String> advice = new ArrayList<>();
    String[] values = line.substring(1, line.length() - 1).strip().split("[ \t,]+", -1);
    if (this instanceof NumericIds && !line.matches("\"[0-9.\\s,]*\"")) {
      advice.add("if the ids are not unsigned numbers, add --ids text");
    }
    if (kind.areEdges() && split.settings().columns().isEmpty() && values.length > 2) {
      advice.add("if there are other columns, choose source, target and weight with --columns");
    }
    return advice;
  }

  /** Whether the file is text whose lines hold only the usual columns, in the usual order. */
  final boolean hasUsualLayout() {
    return format == Schema.Format.TEXT
        && selection.mostFields() == selection.columns().size()
        && selection.columns().equals(List.of(0, 1, 2).subList(0, selection.columns().size()));
  }

  /** Puts a record's weight or value at {@code index}, or rejects the record and returns false. */
  final boolean readNumber(RecordBatch batch, int record, double[] numbers, int index) {
    if (selection.columns().size() == idColumns) {
      numbers[index] = 1;
      return true;
    }
    RecordBatch.Column column = batch.column(idColumns);
    double number = 1;
    fields.reset();
    if (column.missing[record]) {
      if (kind == Columns.VALUES) {
        batch.reject(record, idColumns, "a value");
        return false;
      }
    } else if (column.type == ValueType.TEXT) {
      number = fields.numberIn(batch.bytes(), column.starts[record], column.ends[record]);
    } else if (column.type == ValueType.REAL) {
      number = column.reals[record];
    } else {
      long whole = column.integers[record];
      number = column.type == ValueType.UINT64 && whole < 0 ? whole + 0x1p64 : whole;
    }
    boolean parsed = fields.fault() == LineFields.Fault.NONE;
    if (!parsed || (kind.areEdges() && !fields.isValidWeight(number))) {
      batch.reject(record, idColumns, kind.areEdges() ? fields.validWeight() : "a number");
      return false;
    }
    // Adding zero turns a weight of -0.0 into 0.0. A value is kept as it is.
    numbers[index] = kind.areEdges() ? number + 0.0 : number;
    return true;
  }

  /** For ids that are numbers. */
  static final class NumericIds extends EdgeRecords {
    private final EdgeReader.Sink sink;
    private final long[] sources = new long[RecordBatch.CAPACITY];
    private final long[] targets = new long[RecordBatch.CAPACITY];
    private final double[] weights = new double[RecordBatch.CAPACITY];

    NumericIds(Split split, Columns kind, EdgeReader.Sink sink) {
      super(split, kind);
      this.sink = sink;
    }

    @Override
    public Optional<LineParser> lineParser(BadRecordLog log) {
      return hasUsualLayout()
          ? Optional.of(new NumericLines(kind, sink, split.bytes(), seen, log))
          : Optional.empty();
    }

    @Override
    public void accept(RecordBatch batch) {
      int count = 0;
      for (int record = 0; record < batch.count(); record++) {
        if (readId(batch, record, 0, sources, count)
            && (!kind.areEdges() || readId(batch, record, 1, targets, count))
            && readNumber(batch, record, weights, count)) {
          note(batch.column(0).type, sources[count]);
          if (kind.areEdges()) {
            note(batch.column(1).type, targets[count]);
          }
          count++;
        }
      }
      if (count > 0) {
        sink.accept(sources, targets, weights, count);
      }
    }

    private boolean readId(RecordBatch batch, int record, int index, long[] ids, int at) {
      RecordBatch.Column column = batch.column(index);
      if (column.missing[record]) {
        batch.reject(record, index, "an id");
        return false;
      }
      if (column.type != ValueType.TEXT) {
        ids[at] = column.integers[record];
        return true;
      }
      ids[at] = fields.idIn(batch.bytes(), column.starts[record], column.ends[record]);
      if (fields.fault() != LineFields.Fault.NONE) {
        batch.reject(record, index, "ids from 0 to 18446744073709551615");
        return false;
      }
      return true;
    }

    private void note(ValueType type, long id) {
      switch (type) {
        case INT32 -> seen.add(IdType.INT32, id);
        case UINT32 -> seen.add(IdType.UINT32, id);
        case INT64 -> seen.add(IdType.INT64, id);
        case UINT64 -> seen.add(IdType.UINT64, id);
        default -> fields.noteAccepted(id);
      }
    }
  }

  /** For ids that are any bytes. */
  static final class TextIds extends EdgeRecords {
    private final EdgeReader.TextSink sink;
    private final TextEdges edges = new TextEdges();

    TextIds(Split split, Columns kind, EdgeReader.TextSink sink) {
      super(split, kind);
      this.sink = sink;
    }

    @Override
    public void accept(RecordBatch batch) {
      int count = 0;
      for (int record = 0; record < batch.count(); record++) {
        if (batch.isFirstLine(record) && looksLikeHeader(batch, record)) {
          batch.reject(record, 0, "an edge (to read this line as one, add --columns 0,1)");
        } else if (readId(batch, record, 0, edges.sourceStarts(), edges.sourceEnds(), count)
            && (!kind.areEdges()
                || readId(batch, record, 1, edges.targetStarts(), edges.targetEnds(), count))
            && readNumber(batch, record, edges.weights(), count)) {
          count++;
        }
      }
      edges.handTo(sink, batch.bytes(), count);
    }

    private static boolean readId(
        RecordBatch batch, int record, int index, int[] starts, int[] ends, int at) {
      RecordBatch.Column column = batch.column(index);
      starts[at] = column.starts[record];
      ends[at] = column.ends[record];
      if (column.missing[record] || ends[at] - starts[at] > TextEdges.LONGEST_ID_BYTES) {
        batch.reject(record, index, column.missing[record] ? "an id" : "ids of at most 16 KiB");
        return false;
      }
      return true;
    }

    /** Without this, a forgotten {@code --header} would silently add two vertices. */
    private boolean looksLikeHeader(RecordBatch batch, int record) {
      return kind.areEdges()
          && split.settings().columns().isEmpty()
          && split.settings().header() == FileInput.Header.ABSENT
          && ColumnChoice.USUAL_NAMES.contains(
              List.of(lowerCase(batch, record, 0), lowerCase(batch, record, 1)));
    }

    private static String lowerCase(RecordBatch batch, int record, int index) {
      int start = batch.column(index).starts[record];
      int length = batch.column(index).ends[record] - start;
      return new String(batch.bytes(), start, length, StandardCharsets.ISO_8859_1)
          .toLowerCase(Locale.ROOT);
    }
  }
}
