package tessera.formats.parquet;

import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.hadoop.conf.Configuration;
import org.apache.parquet.conf.ParquetConfiguration;
import org.apache.parquet.conf.PlainParquetConfiguration;
import org.apache.parquet.hadoop.ParquetWriter;
import org.apache.parquet.hadoop.api.WriteSupport;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.io.OutputFile;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.io.api.RecordConsumer;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Types;
import org.jspecify.annotations.Nullable;
import tessera.api.Row;
import tessera.core.spi.ColumnFormat;

/**
 * Results as Parquet, in the declared columns or else in {@code id}, {@code value}, {@code value2}
 * and so on.
 */
public final class ParquetResults implements ColumnFormat {
  /** Each thread that writes holds one in memory. */
  private static final long ROW_GROUP_BYTES = 32 << 20;

  private record Line(long[] numbers, byte[][] texts) {}

  @Override
  public Encoder begin(OutputStream file, List<Row.Type> columns, List<String> names)
      throws IOException {
    MessageType schema = schema(columns, names);
    OutputStreamFile part = new OutputStreamFile(file);
    ParquetWriter<Line> writer =
        new Builder(part, new RowWriter(columns, schema))
            .withConf(new PlainParquetConfiguration())
            .withCompressionCodec(CompressionCodecName.SNAPPY)
            .withDictionaryEncoding(schema.getFieldName(0), false)
            .withRowGroupSize(ROW_GROUP_BYTES)
            .build();
    return new Encoder() {
      @Override
      public void add(long[] numbers, byte[][] texts) throws IOException {
        writer.write(new Line(numbers, texts));
      }

      @Override
      public void finish() throws IOException {
        writer.close();
      }
    };
  }

  private static MessageType schema(List<Row.Type> columns, List<String> names) {
    Types.MessageTypeBuilder schema = Types.buildMessage();
    for (int column = 0; column < columns.size(); column++) {
      var field =
          switch (columns.get(column)) {
            case INT64 -> Types.required(PrimitiveTypeName.INT64);
            case UINT64 ->
                Types.required(PrimitiveTypeName.INT64)
                    .as(LogicalTypeAnnotation.intType(64, false));
            case INT32 -> Types.required(PrimitiveTypeName.INT32);
            case UINT32 ->
                Types.required(PrimitiveTypeName.INT32)
                    .as(LogicalTypeAnnotation.intType(32, false));
            case DOUBLE -> Types.required(PrimitiveTypeName.DOUBLE);
            case TEXT ->
                Types.required(PrimitiveTypeName.BINARY).as(LogicalTypeAnnotation.stringType());
          };
      String usual = column == 0 ? "id" : column == 1 ? "value" : "value" + column;
      schema.addField(field.named(names.isEmpty() ? usual : names.get(column)));
    }
    return schema.named("results");
  }

  private static final class RowWriter extends WriteSupport<Line> {
    private final List<Row.Type> columns;
    private final MessageType schema;
    private @Nullable RecordConsumer consumer;

    RowWriter(List<Row.Type> columns, MessageType schema) {
      this.columns = columns;
      this.schema = schema;
    }

    @Override
    @SuppressWarnings("deprecation") // Deprecated, but abstract.
    public WriteContext init(Configuration settings) {
      return new WriteContext(schema, Map.of());
    }

    @Override
    public WriteContext init(ParquetConfiguration settings) {
      return new WriteContext(schema, Map.of());
    }

    @Override
    public void prepareForWrite(RecordConsumer next) {
      consumer = next;
    }

    @Override
    public void write(Line row) {
      RecordConsumer out = Objects.requireNonNull(consumer);
      out.startMessage();
      for (int column = 0; column < columns.size(); column++) {
        out.startField(schema.getFieldName(column), column);
        switch (columns.get(column)) {
          case INT64, UINT64 -> out.addLong(row.numbers()[column]);
          case INT32, UINT32 -> out.addInteger((int) row.numbers()[column]);
          case DOUBLE -> out.addDouble(Double.longBitsToDouble(row.numbers()[column]));
          case TEXT -> out.addBinary(Binary.fromConstantByteArray(row.texts()[column]));
        }
        out.endField(schema.getFieldName(column), column);
      }
      out.endMessage();
    }
  }

  private static final class Builder extends ParquetWriter.Builder<Line, Builder> {
    private final RowWriter rows;

    Builder(OutputFile file, RowWriter rows) {
      super(file);
      this.rows = rows;
    }

    @Override
    protected Builder self() {
      return this;
    }

    @Override
    @SuppressWarnings("deprecation") // Deprecated, but abstract.
    protected WriteSupport<Line> getWriteSupport(Configuration settings) {
      return rows;
    }

    @Override
    protected WriteSupport<Line> getWriteSupport(ParquetConfiguration settings) {
      return rows;
    }
  }
}
