package tessera.formats.parquet;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.apache.parquet.ParquetReadOptions;
import org.apache.parquet.column.page.PageReadStore;
import org.apache.parquet.conf.PlainParquetConfiguration;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.hadoop.metadata.BlockMetaData;
import org.apache.parquet.hadoop.metadata.ColumnChunkMetaData;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.schema.MessageType;
import tessera.api.BadInputException;
import tessera.formats.records.BadRecordLog;
import tessera.formats.records.Footer;
import tessera.formats.records.OpenSplit;
import tessera.formats.records.RecordBatch;
import tessera.formats.records.RecordFormat;
import tessera.formats.records.RecordSink;
import tessera.formats.records.Schema;
import tessera.formats.records.Selection;
import tessera.formats.records.ValueType;

/**
 * Reads the top-level columns of Parquet. A row group belongs to the split that holds its middle.
 */
public final class ParquetRecords implements RecordFormat {
  @Override
  public void read(OpenSplit input, RecordSink sink, BadRecordLog log) throws IOException {
    String location = input.split().location();
    try (ParquetFileReader reader =
        open(input, options().withRange(input.split().start(), input.split().end()))) {
      MessageType all = reader.getFileMetaData().getSchema();
      Schema schema = schemaOf(location, all);
      Selection selection = sink.select(schema);
      MessageType wanted =
          new MessageType(all.getName(), selection.columns().stream().map(all::getType).toList());
      refuseMissingCodecs(location, reader.getRowGroups(), wanted);
      RecordBatch batch = new RecordBatch(batchTypes(schema, selection), log, sink);
      reader.setRequestedSchema(wanted);
      RecordSink.RowRange range = sink.rows();
      for (BlockMetaData block : reader.getRowGroups()) {
        long first = Math.max(0, block.getRowIndexOffset());
        if (block.getRowCount() == 0
            || first >= range.end()
            || first + block.getRowCount() <= range.first()) {
          reader.skipNextRowGroup();
          continue;
        }
        try (PageReadStore group = decode(input, reader::readNextRowGroup)) {
          readRowGroup(input, group, wanted, range, batch);
        }
      }
    } catch (BadRecordLog.LimitExceeded e) {
      throw e.at(location + ": row " + e.position(), List.of());
    }
  }

  private static Schema schemaOf(String location, MessageType all) {
    List<Schema.Field> fields =
        all.getFields().stream()
            .map(field -> new Schema.Field(field.getName(), ColumnChunkReader.typeOf(field)))
            .toList();
    if (fields.isEmpty()) {
      throw new BadInputException(location + ": damaged Parquet file: it has no columns");
    }
    return new Schema(location, Schema.Format.PARQUET, fields);
  }

  @Override
  public Optional<Footer> footer(OpenSplit input) throws IOException {
    try (ParquetFileReader reader = open(input, options())) {
      Schema schema = schemaOf(input.split().location(), reader.getFileMetaData().getSchema());
      Optional<BlockMetaData> first =
          reader.getRowGroups().stream().filter(group -> group.getRowCount() > 0).findFirst();
      List<Double> valuesPerRow =
          schema.fields().stream()
              .map(field -> first.map(group -> valuesPerRow(group, field.name())).orElse(0.0))
              .toList();
      return Optional.of(new Footer(schema, reader.getRecordCount(), valuesPerRow));
    }
  }

  private static double valuesPerRow(BlockMetaData group, String column) {
    return group.getColumns().stream()
            .filter(chunk -> chunk.getPath().toArray()[0].equals(column))
            .mapToDouble(ColumnChunkMetaData::getValueCount)
            .sum()
        / group.getRowCount();
  }

  private static void readRowGroup(
      OpenSplit input,
      PageReadStore group,
      MessageType wanted,
      RecordSink.RowRange range,
      RecordBatch batch)
      throws IOException {
    List<ColumnChunkReader> columns =
        decode(
            input,
            () ->
                wanted.getColumns().stream()
                    .map(each -> new ColumnChunkReader(each, group))
                    .toList());
    long firstRow = group.getRowIndexOffset().orElse(0L);
    long skipped = Math.max(0, range.first() - firstRow);
    long end = Math.min(group.getRowCount(), range.end() - firstRow);
    decode(
        input,
        () -> {
          columns.forEach(column -> column.skip(skipped));
          return columns;
        });
    for (long done = skipped; done < end; done += RecordBatch.CAPACITY) {
      int rows = (int) Math.min(RecordBatch.CAPACITY, end - done);
      decode(
          input,
          () -> {
            for (int i = 0; i < columns.size(); i++) {
              columns.get(i).read(batch, i, rows);
            }
            return batch;
          });
      batch.flushRows(firstRow + done + 1, rows);
    }
  }

  private static List<ValueType> batchTypes(Schema schema, Selection selection) {
    return IntStream.range(0, selection.columns().size())
        .mapToObj(
            i ->
                i < selection.textColumns()
                    ? ValueType.TEXT
                    : schema.typeOf(selection.columns().get(i)))
        .toList();
  }

  private static void refuseMissingCodecs(
      String location, List<BlockMetaData> rowGroups, MessageType wanted) {
    for (BlockMetaData rowGroup : rowGroups) {
      for (ColumnChunkMetaData chunk : rowGroup.getColumns()) {
        CompressionCodecName codec = chunk.getCodec();
        if ((codec == CompressionCodecName.BROTLI || codec == CompressionCodecName.LZO)
            && wanted.containsPath(chunk.getPath().toArray())) {
          throw new BadInputException(
              ("%s: Tessera cannot read Parquet that is compressed with %s; write it with snappy,"
                      + " zstd, gzip or lz4")
                  .formatted(location, codec));
        }
      }
    }
  }

  @Override
  public double recordsPerByte(OpenSplit input) throws IOException {
    try (ParquetFileReader reader = open(input, options())) {
      return reader.getRecordCount() / (double) input.fileBytes();
    }
  }

  private static ParquetFileReader open(OpenSplit input, ParquetReadOptions.Builder options)
      throws IOException {
    return decode(input, () -> ParquetFileReader.open(new SplitFile(input), options.build()));
  }

  private static ParquetReadOptions.Builder options() {
    return ParquetReadOptions.builder(new PlainParquetConfiguration())
        .usePageChecksumVerification(true);
  }

  /**
   * Parquet reports damage by many kinds of exception. The sink's own must not pass through here.
   */
  private static <T> T decode(OpenSplit input, Callable<T> step) throws IOException {
    try {
      return step.call();
    } catch (Exception e) {
      throw input.damaged("or unsupported Parquet", e);
    }
  }
}
