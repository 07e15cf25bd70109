package tessera.formats.edges;

import java.nio.ByteBuffer;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tessera.api.BadRecordException;
import tessera.api.ByteSlice;
import tessera.api.Row;
import tessera.core.input.Dialect.Splitting;
import tessera.core.input.Split;
import tessera.formats.edges.EdgeReader.Columns;
import tessera.formats.edges.RuleCounts.Count;
import tessera.formats.records.BadRecordLog;
import tessera.formats.records.FormatOption;
import tessera.formats.records.InputKind;
import tessera.formats.records.LineParser;
import tessera.formats.records.MatrixMarket;
import tessera.formats.records.RecordBatch;
import tessera.formats.records.RecordFiles;
import tessera.formats.records.ValueType;

/** The edges of one split, with ids that are numbers. */
final class NumericEdgeRecords extends EdgeRecords {
  private EdgeReader.Sink sink;
  private final long[] sources = new long[RecordBatch.CAPACITY];
  private final long[] targets = new long[RecordBatch.CAPACITY];
  private final double[] weights = new double[RecordBatch.CAPACITY];
  private final long[] vertices = new long[RecordBatch.CAPACITY];
  private int edgeCount;
  private int vertexCount;
  private long source;
  private boolean sourceIsNegative;
  private boolean lastIsNegative;
  private ValueType sourceType = ValueType.TEXT;

  private final @Nullable Redirects redirects;
  private final byte[] idBytes = new byte[Long.BYTES];
  private final ByteSlice slice = new ByteSlice();
  private @Nullable NumericLines csvLines;

  NumericEdgeRecords(
      Split split,
      Columns kind,
      EdgeOptions options,
      FirstPassResults firstPass,
      EdgeReader.Sink sink) {
    super(split, kind, options, firstPass);
    this.sink = sink;
    redirects = firstPass.redirects().orElse(null);
  }

  @Override
  ByteSlice sourceOf(RecordBatch batch, int record) {
    return bytesOf(readId(batch, record, 0));
  }

  private ByteSlice bytesOf(long id) {
    ByteBuffer.wrap(idBytes).putLong(id);
    return slice.set(idBytes, 0, Long.BYTES);
  }

  /** Returns how many it replaced. */
  private int redirect(long[] ids, int count) {
    int replaced = 0;
    for (int i = 0; redirects != null && i < count; i++) {
      if (redirects.follow(bytesOf(ids[i]))) {
        ids[i] = ByteBuffer.wrap(slice.array()).getLong(slice.offset());
        replaced++;
      }
    }
    return replaced;
  }

  @Override
  public void beginMatrix(MatrixMarket matrix, String location) {
    if (!kind.areEdges() || options.rows()) {
      super.beginMatrix(matrix, location);
    }
    if (redirects != null) {
      throw FormatOption.REDIRECTS.refusal(location, InputKind.MATRIX_MARKET);
    }
    MatrixEntries entries = new MatrixEntries(matrix, location, seen, sink);
    sink = entries;
    if (split.start() == 0) {
      entries.addVertices();
    }
  }

  @Override
  ReadSummary summary(RecordFiles.Result read) {
    seen.missingEntries -= sink instanceof MatrixEntries ? read.badRecords().count() : 0;
    return super.summary(read);
  }

  @Override
  public Optional<LineParser> lineParser(Splitting splitting, int comment, BadRecordLog log) {
    fields.comment = comment;
    return usualLayout && redirects == null
        ? Optional.of(lines(emptyFields(splitting), hasNumber || rules.isFirst(), log))
        : Optional.empty();
  }

  private NumericLines lines(NumericLines.EmptyFields empty, boolean weighed, BadRecordLog log) {
    return new NumericLines(
        kind, empty, weighed, rules.isEarlier(), sink, split.bytes(), fields, seen, log);
  }

  @Override
  public int takePlainCsv(byte[] text, int start, int limit, byte delimiter, BadRecordLog log) {
    if (!plainCsv || redirects != null) {
      return start;
    }
    if (csvLines == null) {
      csvLines = lines(NumericLines.EmptyFields.NONE, /* weighed= */ false, log);
    }
    return csvLines.takePlainCsv(text, start, limit, delimiter);
  }

  private NumericLines.EmptyFields emptyFields(Splitting splitting) {
    if (splitting == Splitting.BLANKS || rules.isFirst()) {
      return NumericLines.EmptyFields.NONE;
    }
    return options.relativeWeights() && hasNumber && kind.areEdges()
        ? NumericLines.EmptyFields.BAD
        : NumericLines.EmptyFields.BAD_BEFORE_OTHERS;
  }

  @Override
  void setSource(RecordBatch batch, int record) {
    source = readId(batch, record, 0);
    sourceType = batch.column(0).type;
    sourceIsNegative = lastIsNegative;
  }

  @Override
  boolean addEdge(RecordBatch batch, int record, double number) {
    if (kind.areEdges()) {
      targets[edgeCount] = readId(batch, record, 1);
      note(batch.column(1).type, targets[edgeCount], lastIsNegative);
    } else {
      targets[edgeCount] = sourceIsNegative ? -1 : 0;
    }
    note(sourceType, source, sourceIsNegative);
    sources[edgeCount] = source;
    weights[edgeCount++] = number;
    return true;
  }

  @Override
  void addVertex() {
    note(sourceType, source, sourceIsNegative);
    vertices[vertexCount++] = source;
  }

  @Override
  void flush(RecordBatch batch) {
    redirect(sources, edgeCount);
    redirect(vertices, vertexCount);
    count(Count.REDIRECTED, redirect(targets, edgeCount));
    if (edgeCount > 0) {
      sink.accept(sources, targets, weights, edgeCount);
    }
    if (vertexCount > 0) {
      sink.acceptVertices(vertices, vertexCount);
    }
    edgeCount = 0;
    vertexCount = 0;
  }

  private long readId(RecordBatch batch, int record, int index) {
    RecordBatch.Column ids = batch.column(index);
    if (ids.type == ValueType.REAL) {
      lastIsNegative = ids.reals[record] < 0;
      return ids.wholeNumber(record);
    } else if (ids.type != ValueType.TEXT) {
      lastIsNegative = ids.integers[record] < 0 && ids.type != ValueType.UINT64;
      return ids.integers[record];
    }
    long id = fields.idIn(batch.bytes(), ids.starts[record], ids.ends[record]);
    if (fields.fault() != LineFields.Fault.NONE) {
      throw new BadRecordException(fields.validIds());
    }
    lastIsNegative = fields.isNegative();
    return id;
  }

  private void note(ValueType type, long id, boolean negative) {
    switch (type) {
      case INT32 -> seen.add(Row.Type.INT32, id);
      case UINT32 -> seen.add(Row.Type.UINT32, id);
      case INT64 -> seen.add(Row.Type.INT64, id);
      case UINT64 -> seen.add(Row.Type.UINT64, id);
      case REAL -> seen.add(id < 0 && !negative ? Row.Type.UINT64 : Row.Type.INT64, id);
      default -> fields.noteAccepted(id, negative);
    }
  }
}
