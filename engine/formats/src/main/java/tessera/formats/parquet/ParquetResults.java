package tessera.formats.parquet;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnOrder;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.IntType;
import org.apache.parquet.format.ListType;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.StringType;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.TypeDefinedOrder;
import org.apache.parquet.format.Util;
import org.jspecify.annotations.Nullable;
import tessera.api.Row;
import tessera.core.spi.ColumnFormat;
import tessera.internal.ByteSink;
import tessera.protocol.TableInfo;
import tessera.protocol.rows.TextPage;

/**
 * Results as Parquet, in the declared columns or else in {@code id}, {@code value}, {@code value2}
 * and so on. Of the library it uses only the format's structures: its writers load a thousand
 * classes, and take one value at a time. See journal/decisions/speed-of-urls.md.
 */
public final class ParquetResults implements ColumnFormat {
  /** Each thread that writes holds one in memory, so on a small heap they are smaller. */
  private static final long ROW_GROUP_BYTES =
      Math.clamp(
          Runtime.getRuntime().maxMemory() / 16 / Runtime.getRuntime().availableProcessors(),
          1 << 20,
          16 << 20);

  private static final byte[] MAGIC = "PAR1".getBytes(US_ASCII);

  @Override
  public Encoder begin(
      OutputStream file, List<Row.Type> columns, List<String> names, boolean endsInList)
      throws IOException {
    List<SchemaElement> schema = new ArrayList<>();
    schema.add(new SchemaElement("results").setNum_children(columns.size()));
    ColumnChunkWriter[] writers = new ColumnChunkWriter[columns.size()];
    int scalars = columns.size() - (endsInList ? 1 : 0);
    for (int column = 0; column < writers.length; column++) {
      String name = names.isEmpty() ? TableInfo.usualName(column) : names.get(column);
      List<String> path = column < scalars ? List.of(name) : List.of(name, "list", "element");
      if (column == scalars) {
        schema.add(
            required(name)
                .setNum_children(1)
                .setConverted_type(ConvertedType.LIST)
                .setLogicalType(LogicalType.LIST(new ListType())));
        schema.add(
            new SchemaElement(path.get(1))
                .setNum_children(1)
                .setRepetition_type(FieldRepetitionType.REPEATED));
      }
      schema.add(field(columns.get(column), path.getLast()));
      writers[column] =
          new ColumnChunkWriter(
              schema.getLast().getType(), path, ColumnValues.of(columns.get(column)));
    }
    file.write(MAGIC);
    return new FileEncoder(file, schema, writers, scalars);
  }

  private static SchemaElement required(String name) {
    return new SchemaElement(name).setRepetition_type(FieldRepetitionType.REQUIRED);
  }

  private static SchemaElement field(Row.Type type, String name) {
    SchemaElement field = required(name);
    return switch (type) {
      case INT64 -> field.setType(Type.INT64);
      case INT32 -> field.setType(Type.INT32);
      case DOUBLE -> field.setType(Type.DOUBLE);
      case UINT64 -> unsigned(field.setType(Type.INT64), ConvertedType.UINT_64, Long.SIZE);
      case UINT32 -> unsigned(field.setType(Type.INT32), ConvertedType.UINT_32, Integer.SIZE);
      case TEXT ->
          field
              .setType(Type.BYTE_ARRAY)
              .setConverted_type(ConvertedType.UTF8)
              .setLogicalType(LogicalType.STRING(new StringType()));
    };
  }

  private static SchemaElement unsigned(SchemaElement field, ConvertedType older, int bits) {
    return field
        .setConverted_type(older)
        .setLogicalType(LogicalType.INTEGER(new IntType((byte) bits, false)));
  }

  private static final class FileEncoder implements Encoder {
    private final OutputStream file;
    private final List<SchemaElement> schema;
    private final ColumnChunkWriter[] writers;

    /** How many columns are not a list. */
    private final int scalars;

    private final List<RowGroup> rowGroups = new ArrayList<>();
    private long offset = MAGIC.length;

    /** In the current row group. */
    private long rows;

    FileEncoder(
        OutputStream file, List<SchemaElement> schema, ColumnChunkWriter[] writers, int scalars) {
      this.file = file;
      this.schema = schema;
      this.writers = writers;
      this.scalars = scalars;
    }

    @Override
    public void add(long[] numbers, byte[] text, @Nullable TextPage[] pages, int fields)
        throws IOException {
      boolean endedPage = false;
      for (int column = 0; column < scalars; column++) {
        TextPage page = column < pages.length ? pages[column] : null;
        endedPage |=
            page == null
                ? writers[column].add(numbers[column], text)
                : writers[column].add(page, (int) numbers[column]);
      }
      if (scalars < writers.length) {
        endedPage |= writers[scalars].addList(numbers, scalars, fields, text);
      }
      rows++;
      if (endedPage) {
        endRowGroupIfFull();
      }
    }

    private void endRowGroupIfFull() throws IOException {
      long bytes = 0;
      for (ColumnChunkWriter writer : writers) {
        bytes += writer.storedBytes();
      }
      if (bytes >= ROW_GROUP_BYTES) {
        endRowGroup();
      }
    }

    @Override
    public void finish() throws IOException {
      if (rows > 0) {
        endRowGroup();
      }
      long allRows = 0;
      for (RowGroup group : rowGroups) {
        allRows += group.getNum_rows();
      }
      ColumnOrder order = ColumnOrder.TYPE_ORDER(new TypeDefinedOrder());
      ByteSink footer = new ByteSink(0);
      Util.writeFileMetaData(
          new FileMetaData(1, schema, allRows, rowGroups)
              // Readers distrust the bounds of a writer whose name is not in this form.
              .setCreated_by("tessera version 1")
              .setColumn_orders(Collections.nCopies(writers.length, order)),
          footer);
      footer.writeInt(Integer.reverseBytes(footer.length()));
      footer.write(MAGIC);
      file.write(footer.array(), 0, footer.length());
    }

    private void endRowGroup() throws IOException {
      List<ColumnChunk> chunks = new ArrayList<>();
      long start = offset;
      long plainBytes = 0;
      for (ColumnChunkWriter writer : writers) {
        chunks.add(writer.writeTo(file, offset));
        offset += chunks.getLast().getMeta_data().getTotal_compressed_size();
        plainBytes += chunks.getLast().getMeta_data().getTotal_uncompressed_size();
      }
      rowGroups.add(
          new RowGroup(chunks, plainBytes, rows)
              .setFile_offset(start)
              .setTotal_compressed_size(offset - start));
      rows = 0;
    }
  }
}
