package tessera.formats.parquet;

import com.github.luben.zstd.Zstd;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.Map;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.bytes.HeapByteBufferAllocator;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.ColumnWriteStore;
import org.apache.parquet.column.ColumnWriter;
import org.apache.parquet.column.Encoding;
import org.apache.parquet.column.ParquetProperties;
import org.apache.parquet.column.values.ValuesWriter;
import org.apache.parquet.column.values.delta.DeltaBinaryPackingValuesWriterForInteger;
import org.apache.parquet.column.values.delta.DeltaBinaryPackingValuesWriterForLong;
import org.apache.parquet.column.values.factory.ValuesWriterFactory;
import org.apache.parquet.compression.CompressionCodecFactory.BytesInputCompressor;
import org.apache.parquet.hadoop.ColumnChunkPageWriteStore;
import org.apache.parquet.hadoop.ParquetFileWriter;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Type;
import org.apache.parquet.schema.Types;
import tessera.api.BadInputException;
import tessera.api.BadRecordException;
import tessera.api.Output;
import tessera.api.Row;
import tessera.core.spi.ColumnFormat;
import tessera.formats.records.OutputLimits;
import tessera.formats.records.Printable;
import tessera.internal.ByteSink;

/**
 * Results as Parquet, in the declared columns or else in {@code id}, {@code value}, {@code value2}
 * and so on. Values go straight to the columns' writers. Integers are delta-encoded, and all pages
 * are compressed with zstd. Doubles would be smaller as split byte streams, which Spark cannot
 * read.
 */
public final class ParquetResults implements ColumnFormat {
  /** Each thread that writes holds one in memory, so on a small heap they are smaller. */
  private static final long ROW_GROUP_BYTES =
      Math.clamp(
          Runtime.getRuntime().maxMemory() / 16 / Runtime.getRuntime().availableProcessors(),
          1 << 20,
          16 << 20);

  /** Under half of the collector's smallest region, or each copy would take two whole regions. */
  private static final int PAGE_BYTES = 256 << 10;

  private static final int FIELDS_BETWEEN_SIZE_CHECKS = 1 << 10;

  @Override
  public Encoder begin(
      OutputStream file, List<Row.Type> columns, List<String> names, boolean endsInList)
      throws IOException {
    Types.MessageTypeBuilder schema = Types.buildMessage();
    for (int column = 0; column < columns.size(); column++) {
      String usual = column == 0 ? "id" : column == 1 ? "value" : "value" + column;
      String name = names.isEmpty() ? usual : names.get(column);
      schema.addField(
          endsInList && column == columns.size() - 1
              ? Types.requiredList().element(field(columns.get(column), "element")).named(name)
              : field(columns.get(column), name));
    }
    return new FileEncoder(file, schema.named("results"), columns, endsInList);
  }

  private static Type field(Row.Type type, String name) {
    var field =
        switch (type) {
          case INT64 -> Types.required(PrimitiveTypeName.INT64);
          case UINT64 ->
              Types.required(PrimitiveTypeName.INT64).as(LogicalTypeAnnotation.intType(64, false));
          case INT32 -> Types.required(PrimitiveTypeName.INT32);
          case UINT32 ->
              Types.required(PrimitiveTypeName.INT32).as(LogicalTypeAnnotation.intType(32, false));
          case DOUBLE -> Types.required(PrimitiveTypeName.DOUBLE);
          case TEXT ->
              Types.required(PrimitiveTypeName.BINARY).as(LogicalTypeAnnotation.stringType());
        };
    return field.named(name);
  }

  private static final class FileEncoder implements Encoder {
    private final ParquetProperties properties =
        ParquetProperties.builder()
            .withValuesWriterFactory(new Encodings())
            .withPageSize(PAGE_BYTES)
            .withPageRowCountLimit(Integer.MAX_VALUE)
            .withSizeStatisticsEnabled(false)
            .build();
    private final ZstdPages compressor = new ZstdPages();
    private final MessageType schema;
    private final Row.Type[] types;
    private final ColumnWriter[] writers;

    /** How many columns are not a list. */
    private final int scalars;

    private final ParquetFileWriter file;

    // The current row group.
    private ColumnChunkPageWriteStore pages;
    private ColumnWriteStore columns;
    private long rows;
    private long uncheckedFields;

    FileEncoder(OutputStream out, MessageType schema, List<Row.Type> types, boolean endsInList)
        throws IOException {
      this.schema = schema;
      this.types = types.toArray(Row.Type[]::new);
      writers = new ColumnWriter[types.size()];
      scalars = types.size() - (endsInList ? 1 : 0);
      file =
          new ParquetFileWriter(
              new OutputStreamFile(out),
              schema,
              ParquetFileWriter.Mode.CREATE,
              ROW_GROUP_BYTES,
              0,
              null,
              properties);
      file.start();
      beginRowGroup();
    }

    @Override
    public void add(long[] numbers, byte[] text, int fields) throws IOException {
      for (int field = 0; field < scalars; field++) {
        write(field, numbers[field], text, 0, 0);
      }
      for (int field = scalars; field < fields; field++) {
        write(scalars, numbers[field], text, field == scalars ? 0 : 1, 1);
      }
      if (fields < writers.length) {
        // An empty list.
        writers[scalars].writeNull(0, 0);
      }
      columns.endRecord();
      rows++;
      uncheckedFields += fields;
      if (uncheckedFields >= FIELDS_BETWEEN_SIZE_CHECKS) {
        uncheckedFields = 0;
        if (columns.getBufferedSize() >= ROW_GROUP_BYTES) {
          endRowGroup();
          beginRowGroup();
        }
      }
    }

    private void write(int column, long number, byte[] text, int repetition, int definition) {
      ColumnWriter writer = writers[column];
      switch (types[column]) {
        case INT64, UINT64 -> writer.write(number, repetition, definition);
        case INT32, UINT32 -> writer.write((int) number, repetition, definition);
        case DOUBLE -> writer.write(Double.longBitsToDouble(number), repetition, definition);
        case TEXT ->
            writer.write(
                validUtf8(text, (int) (number >>> Integer.SIZE), (int) number),
                repetition,
                definition);
      }
    }

    /** Other readers refuse a whole column of strings if one is not UTF-8. */
    private static Binary validUtf8(byte[] text, int start, int end) {
      try {
        OutputLimits.require(Output.Format.PARQUET, text, start, end);
        return Binary.fromReusedByteArray(text, start, end - start);
      } catch (BadRecordException _) {
        throw new BadInputException(
            "Parquet cannot hold %s, which is not valid UTF-8; write text or tsv"
                .formatted(Printable.quoted(text, start, end)));
      }
    }

    @Override
    public void finish() throws IOException {
      endRowGroup();
      file.end(Map.of());
    }

    private void beginRowGroup() {
      pages =
          new ColumnChunkPageWriteStore(
              compressor,
              schema,
              properties.getAllocator(),
              properties.getColumnIndexTruncateLength());
      columns = properties.newColumnWriteStore(schema, pages);
      for (int column = 0; column < writers.length; column++) {
        writers[column] = columns.getColumnWriter(schema.getColumns().get(column));
      }
      rows = 0;
    }

    private void endRowGroup() throws IOException {
      if (rows > 0) {
        file.startBlock(rows);
        columns.flush();
        pages.flushToFileWriter(file);
        file.endBlock();
      }
    }
  }

  private static final class Encodings implements ValuesWriterFactory {
    private static final int FIRST_BUFFER_BYTES = 1 << 12;

    @Override
    public void initialize(ParquetProperties properties) {}

    @Override
    public ValuesWriter newValuesWriter(ColumnDescriptor column) {
      HeapByteBufferAllocator heap = HeapByteBufferAllocator.getInstance();
      return switch (column.getPrimitiveType().getPrimitiveTypeName()) {
        case INT64 ->
            new DeltaBinaryPackingValuesWriterForLong(FIRST_BUFFER_BYTES, PAGE_BYTES, heap);
        case INT32 ->
            new DeltaBinaryPackingValuesWriterForInteger(FIRST_BUFFER_BYTES, PAGE_BYTES, heap);
        default -> new PlainValues();
      };
    }
  }

  /**
   * Strings and doubles in one array for all pages. Parquet's own writer makes several for each.
   */
  private static final class PlainValues extends ValuesWriter {
    private final ByteSink page = new ByteSink(0);

    @Override
    public void writeDouble(double value) {
      page.writeLittleEndianLong(Double.doubleToLongBits(value));
    }

    @Override
    public void writeBytes(Binary value) {
      page.writeInt(Integer.reverseBytes(value.length()));
      try {
        value.writeTo((OutputStream) page);
      } catch (IOException e) {
        throw new AssertionError("writing to an array cannot fail", e);
      }
    }

    @Override
    public BytesInput getBytes() {
      return BytesInput.from(page.array(), 0, page.length());
    }

    @Override
    public Encoding getEncoding() {
      return Encoding.PLAIN;
    }

    @Override
    public void reset() {
      page.clear();
    }

    @Override
    public long getBufferedSize() {
      return page.length();
    }

    @Override
    public long getAllocatedSize() {
      return page.array().length;
    }

    @Override
    public String memUsageString(String prefix) {
      return prefix + " " + getAllocatedSize();
    }
  }

  /**
   * Parquet's own compressors load much of Hadoop first. As theirs, a result lasts until the next.
   */
  private static final class ZstdPages implements BytesInputCompressor {
    private final ByteSink plain = new ByteSink(0);
    private final ByteSink packed = new ByteSink(0);

    @Override
    public BytesInput compress(BytesInput page) throws IOException {
      plain.clear();
      page.writeAllTo(plain);
      packed.clear();
      packed.reserve((int) Zstd.compressBound(plain.length()));
      long length =
          Zstd.compressByteArray(
              packed.array(), 0, packed.length(), plain.array(), 0, plain.length(), /* level= */ 1);
      return BytesInput.from(packed.array(), 0, (int) length);
    }

    @Override
    public CompressionCodecName getCodecName() {
      return CompressionCodecName.ZSTD;
    }

    @Override
    public void release() {}
  }
}
