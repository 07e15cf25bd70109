package tessera.formats.parquet;

import java.io.IOException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.parquet.ParquetReadOptions;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.page.PageReader;
import org.apache.parquet.conf.PlainParquetConfiguration;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.hadoop.metadata.BlockMetaData;
import org.apache.parquet.hadoop.metadata.ColumnChunkMetaData;
import org.apache.parquet.hadoop.metadata.ColumnPath;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import tessera.api.BadInputException;
import tessera.formats.codecs.Codecs;
import tessera.formats.records.BadRecordLog;
import tessera.formats.records.DeletedRows;
import tessera.formats.records.Footer;
import tessera.formats.records.OpenSplit;
import tessera.formats.records.RecordBatch;
import tessera.formats.records.RecordFormat;
import tessera.formats.records.RecordSink;
import tessera.formats.records.Schema;
import tessera.formats.records.Selection;
import tessera.formats.records.TableColumns;

/** Reads Parquet. A row group belongs to the split that holds its middle. */
public final class ParquetRecords implements RecordFormat {
  /** For the columns of a row group together. Each read may be a round trip to a store. */
  private static final int BUFFERED_BYTES = 16 << 20;

  @Override
  public void read(OpenSplit input, RecordSink sink, BadRecordLog log) throws IOException {
    String location = input.split.location();
    try (ParquetFileReader reader =
        open(input, options().withRange(input.split.start(), input.split.end()))) {
      ParquetColumns columns = columnsOf(input, reader);
      // Once for each file is enough, since a job reads all its splits.
      if (input.split.start() == 0 && !input.rules.isFirst()) {
        checkedRows(input, reader);
      }
      // A part without rows may have been given any types.
      if (reader.getRecordCount() == 0 && !input.rules.isEarlier()) {
        input.verify(input.split.start(), input.split.end());
        return;
      }
      TableColumns table = new TableColumns(columns.schema(), input, sink);
      Selection selection = sink.select(table.schema());
      List<ParquetColumns.Column> wanted =
          selection.columns().stream().filter(columns::stores).map(columns::get).toList();
      List<ColumnDescriptor> leaves = wanted.stream().map(columns::leafOf).toList();
      prepareCodecs(location, reader.getRowGroups(), wanted);
      RecordBatch batch = new RecordBatch(selection.typesIn(table.schema(), sink), log, sink);
      batch.exploded =
          sink.explodesLists() && wanted.stream().anyMatch(column -> column.elementLevel() > 0);
      RecordBatch.Column[] stored =
          IntStream.range(0, selection.columns().size())
              .filter(at -> columns.stores(selection.columns().get(at)))
              .mapToObj(batch::column)
              .toArray(RecordBatch.Column[]::new);
      reader.setRequestedSchema(
          leaves.isEmpty()
              ? reader.getFileMetaData().getSchema().getColumns().subList(0, 1)
              : leaves);
      RecordSink.RowRange range = sink.rows();
      BitSet deleted = DeletedRows.of(input);
      // A list that the table gained after this file was written is null.
      boolean listsAreNull =
          sink.explodesLists()
              && !batch.exploded
              && selection.columns().stream()
                  .anyMatch(column -> table.schema().typeOf(column).isList());
      for (int number = 0; number < reader.getRowGroups().size(); number++) {
        BlockMetaData block = reader.getRowGroups().get(number);
        long first = Math.max(0, block.getRowIndexOffset());
        if (block.getRowCount() == 0
            || first >= range.end()
            || first + block.getRowCount() <= range.first()) {
          continue;
        }
        int groupNumber = number;
        PageCodecs codecs = new PageCodecs();
        try {
          List<PageReader> chunks =
              decode(input, () -> pagesOf(input, reader, groupNumber, leaves, codecs));
          RowGroup rows =
              decode(
                  input,
                  () ->
                      new RowGroup(
                          block, chunks, leaves, wanted, sink, deleted, listsAreNull, input));
          // Flushed apart from the decoding, so that what the sink throws is not taken for damage.
          while (decode(input, () -> rows.fill(batch, stored))) {
            for (int at = 0; at < selection.columns().size(); at++) {
              int column = selection.columns().get(at);
              Optional<RangeIndex> index = columns.indexAt(column);
              for (int record = 0; !columns.stores(column) && record < batch.count(); record++) {
                if (index.isPresent()) {
                  index.get().fill(batch, batch.column(at), record);
                } else {
                  table.fill(column, batch, batch.column(at), record);
                }
              }
            }
            batch.flush();
          }
        } finally {
          codecs.release();
        }
      }
      // Last, so that a sample ends before it. Of those who share a split, the first does it.
      if (range.first() == 0) {
        input.verify(input.split.start(), input.split.end());
      }
    } catch (BadRecordLog.LimitExceeded e) {
      throw e.at(location + ": row " + e.position, List.of(), sink.content().takesOptions());
    }
  }

  private static List<PageReader> pagesOf(
      OpenSplit input,
      ParquetFileReader reader,
      int group,
      List<ColumnDescriptor> leaves,
      PageCodecs codecs)
      throws IOException {
    if (input.rules.isEarlier()) {
      // Their checkpoints hold checksums of what the library reads, in its order.
      return leaves.stream().map(reader.readRowGroup(group)::getPageReader).toList();
    }
    Map<ColumnPath, ColumnChunkMetaData> byPath = new HashMap<>();
    reader.getRowGroups().get(group).getColumns().forEach(each -> byPath.put(each.getPath(), each));
    return leaves.stream()
        .map(
            leaf ->
                Objects.requireNonNull(
                    byPath.get(ColumnPath.get(leaf.getPath())), "a row group lacks a column"))
        .<PageReader>map(
            chunk -> new ChunkPages(input, chunk, codecs, BUFFERED_BYTES / leaves.size()))
        .toList();
  }

  @Override
  public Optional<Footer> footer(OpenSplit input) throws IOException {
    try (ParquetFileReader reader = open(input, options())) {
      ParquetColumns columns = columnsOf(input, reader);
      Schema schema = columns.schema();
      List<BlockMetaData> first =
          reader.getRowGroups().stream().filter(group -> group.getRowCount() > 0).limit(1).toList();
      double rows = first.isEmpty() ? 1 : first.getFirst().getRowCount();
      List<Double> valuesPerRow =
          IntStream.range(0, schema.fields().size() + schema.nested().size())
              .mapToObj(column -> countValues(first, columns.get(column).path()::equals) / rows)
              .toList();
      return Optional.of(
          new Footer(
              schema,
              input.rules.isFirst() ? reader.getRecordCount() : checkedRows(input, reader),
              valuesPerRow,
              IntStream.range(0, valuesPerRow.size()).mapToObj(columns::widthOf).toList()));
    }
  }

  private static long checkedRows(OpenSplit input, ParquetFileReader reader) throws IOException {
    return decode(input, () -> FooterCheck.countRows(input, reader.getFileMetaData().getSchema()));
  }

  /** How many values these row groups have in the columns whose paths pass a test. */
  private static long countValues(List<BlockMetaData> groups, Predicate<List<String>> paths) {
    return groups.stream()
        .flatMap(group -> group.getColumns().stream())
        .filter(chunk -> paths.test(chunk.getPath().toList()))
        .mapToLong(ColumnChunkMetaData::getValueCount)
        .sum();
  }

  /** The wanted rows and columns of one row group. */
  private static final class RowGroup {
    private final ColumnChunkReader[] columns;

    /** The number in the file, from 1, of the last row that was begun, and of the last wanted. */
    private long row;

    private final long lastRow;
    private final BitSet deleted;
    private final boolean listsAreNull;
    private long nextDeleted = -1;

    RowGroup(
        BlockMetaData group,
        List<PageReader> chunks,
        List<ColumnDescriptor> leaves,
        List<ParquetColumns.Column> wanted,
        RecordSink sink,
        BitSet deleted,
        boolean listsAreNull,
        OpenSplit input)
        throws IOException {
      this.deleted = deleted;
      this.listsAreNull = listsAreNull;
      RecordSink.RowRange range = sink.rows();
      long first = Math.max(0, group.getRowIndexOffset());
      row = Math.max(first, range.first());
      lastRow = Math.min(first + group.getRowCount(), range.end());
      columns = new ColumnChunkReader[leaves.size()];
      for (int i = 0; i < columns.length; i++) {
        columns[i] =
            new ColumnChunkReader(
                leaves.get(i), wanted.get(i), chunks.get(i), input, sink.takesFloats());
        columns[i].skip(row - first);
      }
    }

    /** Returns false if no record was left. */
    boolean fill(RecordBatch batch, RecordBatch.Column[] into) {
      if (batch.exploded) {
        fillWithElements(batch, into);
        return batch.count() > 0;
      }
      int rows = (int) Math.min(RecordBatch.CAPACITY, skipDeleted());
      for (int i = 0; i < columns.length; i++) {
        for (int record = 0; record < rows; record++) {
          columns[i].readRow(batch, into[i], record);
        }
      }
      while (batch.count() < rows) {
        batch.markElement(false, listsAreNull, listsAreNull);
        batch.addRow(++row);
      }
      return rows > 0;
    }

    /** Between rows: passes over deleted ones, and returns how many follow that are not. */
    private long skipDeleted() {
      while (row < lastRow && nextDeleted <= row) {
        if (nextDeleted == row) {
          for (ColumnChunkReader column : columns) {
            column.skip(1);
          }
          row++;
        }
        nextDeleted = row < deleted.length() ? deleted.nextSetBit((int) row) : lastRow;
      }
      return Math.max(0, Math.min(lastRow, nextDeleted) - row);
    }

    private void fillWithElements(RecordBatch batch, RecordBatch.Column[] into) {
      int list =
          IntStream.range(0, columns.length)
              .filter(i -> columns[i].isInList())
              .findFirst()
              .orElseThrow();
      while (batch.count() < RecordBatch.CAPACITY
          && (columns[list].continuesRow() || skipDeleted() > 0)) {
        int first = batch.count();
        boolean continues = columns[list].continuesRow();
        batch.markElement(continues, columns[list].atEmptyList(), columns[list].atNullList());
        batch.addRow(continues ? row : ++row);
        columns[list].read(batch, into[list], first);
        int end = columns[list].readRestOfRow(batch, into[list], first + 1);
        batch.continueRow(end);
        for (int i = 0; i < columns.length; i++) {
          if (i != list) {
            columns[i].readBeside(batch, into[i], first, end, !columns[list].continuesRow());
          }
        }
      }
    }
  }

  private static void prepareCodecs(
      String location, List<BlockMetaData> rowGroups, List<ParquetColumns.Column> wanted) {
    for (BlockMetaData rowGroup : rowGroups) {
      for (ColumnChunkMetaData chunk : rowGroup.getColumns()) {
        CompressionCodecName codec = chunk.getCodec();
        if (codec == CompressionCodecName.SNAPPY) {
          Codecs.loadSnappy();
        }
        if ((codec == CompressionCodecName.BROTLI || codec == CompressionCodecName.LZO)
            && wanted.stream().anyMatch(column -> column.path().equals(chunk.getPath().toList()))) {
          throw new BadInputException(
              ("%s: Tessera cannot read Parquet that is compressed with %s; write it with snappy,"
                      + " zstd, gzip or lz4")
                  .formatted(location, codec));
        }
      }
    }
  }

  @Override
  public double recordsPerByte(OpenSplit input, Optional<RecordSink> sink) throws IOException {
    try (ParquetFileReader reader = open(input, options())) {
      long records = reader.getRecordCount();
      ParquetColumns columns = columnsOf(input, reader);
      if (sink.isEmpty() || records == 0) {
        return records / (double) input.fileBytes;
      }
      Schema schema = new TableColumns(columns.schema(), input, sink.get()).schema();
      for (int column :
          sink.get().select(schema).columns().stream().filter(columns::stores).toList()) {
        List<String> path = columns.get(column).path();
        records = Math.max(records, countValues(reader.getRowGroups(), path::equals));
      }
      return records / (double) input.fileBytes;
    }
  }

  private static ParquetFileReader open(OpenSplit input, ParquetReadOptions.Builder options)
      throws IOException {
    return decode(input, () -> ParquetFileReader.open(new SplitFile(input), options.build()));
  }

  private static ParquetColumns columnsOf(OpenSplit input, ParquetFileReader reader)
      throws IOException {
    Optional<RangeIndex> index =
        decode(input, () -> RangeIndex.in(reader.getFileMetaData().getKeyValueMetaData()));
    boolean counts =
        index.isPresent()
            && !input.rules.isEarlier()
            && index.get().fits(checkedRows(input, reader));
    return new ParquetColumns(
        input.split, reader.getFileMetaData().getSchema(), index.filter(_ -> counts));
  }

  private static ParquetReadOptions.Builder options() {
    return ParquetReadOptions.builder(new PlainParquetConfiguration())
        .withCodecFactory(new PageCodecs())
        .usePageChecksumVerification(true);
  }

  /**
   * Parquet reports damage by many kinds of exception. The sink's own must not pass through here.
   */
  private static <T> T decode(OpenSplit input, Callable<T> step) throws IOException {
    try {
      return step.call();
    } catch (BadInputException e) {
      throw e;
    } catch (Exception e) {
      throw input.damaged("or unsupported Parquet", e);
    }
  }
}
