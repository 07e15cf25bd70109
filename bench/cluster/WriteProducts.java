import static org.apache.parquet.format.FieldRepetitionType.REPEATED;
import static org.apache.parquet.format.FieldRepetitionType.REQUIRED;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DictionaryPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.Util;
import tessera.core.spi.FileStore;
import tessera.core.spi.PeerHosts;
import tessera.formats.Storage;

/**
 * Writes {@link Products} as Parquet, with the columns id and embedding. As in Arrow's files, an
 * element is an index of a dictionary, and takes one byte. Pages are put together here, since the
 * library's writer would take longer than the job that reads them.
 *
 * <pre>java WriteProducts COUNT SEED DIRECTORY PART PARTS</pre>
 */
public final class WriteProducts {
  private static final int FILES_IN_A_PART = 4;
  private static final int GROUP_ROWS = 64 << 10;
  private static final int PAGE_ROWS = 8 << 10;
  private static final byte[] MAGIC = "PAR1".getBytes(StandardCharsets.US_ASCII);
  private static final List<SchemaElement> SCHEMA =
      List.of(
          new SchemaElement("products").setNum_children(2),
          new SchemaElement("id").setRepetition_type(REQUIRED).setType(Type.INT64),
          new SchemaElement("embedding")
              .setRepetition_type(REQUIRED)
              .setNum_children(1)
              .setConverted_type(ConvertedType.LIST),
          new SchemaElement("list").setRepetition_type(REPEATED).setNum_children(1),
          new SchemaElement("element")
              .setRepetition_type(REQUIRED)
              .setType(Type.INT32)
              .setConverted_type(ConvertedType.INT_8));

  private final Products products;
  private final OutputStream out;
  private long position;

  private WriteProducts(Products products, OutputStream out) {
    this.products = products;
    this.out = out;
  }

  public static void main(String[] arguments) throws IOException {
    long count = Long.parseLong(arguments[0]);
    Products products = new Products(Long.parseLong(arguments[1]));
    int part = Integer.parseInt(arguments[3]);
    int parts = Integer.parseInt(arguments[4]);
    int files = parts * FILES_IN_A_PART;
    FileStore store = Storage.files();
    store.makeDirectory(arguments[2]);
    store.preferHosts(new PeerHosts.Writers(part, parts));
    IntStream.range(part * FILES_IN_A_PART, (part + 1) * FILES_IN_A_PART)
        .parallel()
        .forEach(
            file -> {
              try (var out = store.create("%s/part-%05d.parquet".formatted(arguments[2], file))) {
                new WriteProducts(products, out)
                    .writeFile(count * file / files, count * (file + 1) / files);
                out.commit();
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            });
    System.exit(0);
  }

  private void writeFile(long first, long end) throws IOException {
    write(MAGIC);
    List<RowGroup> groups = new ArrayList<>();
    for (long id = first; id < end; id += GROUP_ROWS) {
      int rows = (int) Math.min(GROUP_ROWS, end - id);
      long start = position;
      List<ColumnChunk> chunks = List.of(writeIds(id, rows), writeVectors(id, rows));
      groups.add(new RowGroup(chunks, position - start, rows));
    }
    var footer = new ByteArrayOutputStream();
    Util.writeFileMetaData(new FileMetaData(1, SCHEMA, end - first, groups), footer);
    write(footer.toByteArray());
    write(buffer(Integer.BYTES).putInt(footer.size()).array());
    write(MAGIC);
  }

  private ColumnChunk writeIds(long first, int rows) throws IOException {
    long start = position;
    ByteBuffer ids = buffer(rows * Long.BYTES);
    IntStream.range(0, rows).forEach(row -> ids.putLong(first + row));
    writeDataPage(rows, Encoding.PLAIN, ids);
    return chunk(Type.INT64, List.of("id"), rows, start, start);
  }

  private ColumnChunk writeVectors(long first, int rows) throws IOException {
    long start = position;
    ByteBuffer dictionary = buffer(256 * Integer.BYTES);
    IntStream.range(0, 256).forEach(index -> dictionary.putInt((byte) index));
    writePage(
        new PageHeader(PageType.DICTIONARY_PAGE, dictionary.position(), dictionary.position())
            .setDictionary_page_header(new DictionaryPageHeader(256, Encoding.PLAIN)),
        dictionary);
    long data = position;
    for (int row = 0; row < rows; row += PAGE_ROWS) {
      writeVectorPage(first + row, Math.min(PAGE_ROWS, rows - row));
    }
    ColumnChunk chunk =
        chunk(
            Type.INT32,
            List.of("embedding", "list", "element"),
            (long) rows * Products.DIMENSIONS,
            start,
            data);
    chunk.getMeta_data().setDictionary_page_offset(start).addToEncodings(Encoding.RLE_DICTIONARY);
    return chunk;
  }

  /** A run's header is twice its length, or for packed values, one more than twice their eights. */
  private void writeVectorPage(long first, int rows) throws IOException {
    int values = rows * Products.DIMENSIONS;
    ByteBuffer page = buffer(values + 8 * rows + 64).position(Integer.BYTES);
    for (int row = 0; row < rows; row++) {
      putVarint(page, 2).put((byte) 0);
      putVarint(page, 2 * (Products.DIMENSIONS - 1)).put((byte) 1);
    }
    page.putInt(0, page.position() - Integer.BYTES);
    int definitions = page.position();
    putVarint(page.position(definitions + Integer.BYTES), 2 * values).put((byte) 1);
    page.putInt(definitions, page.position() - definitions - Integer.BYTES);
    putVarint(page.put((byte) Byte.SIZE), values / 8 * 2 + 1);
    for (int row = 0; row < rows; row++) {
      products.make(first + row, page.array(), page.position() + row * Products.DIMENSIONS);
    }
    writeDataPage(values, Encoding.RLE_DICTIONARY, page.position(page.position() + values));
  }

  private void writeDataPage(int values, Encoding encoding, ByteBuffer page) throws IOException {
    writePage(
        new PageHeader(PageType.DATA_PAGE, page.position(), page.position())
            .setData_page_header(new DataPageHeader(values, encoding, Encoding.RLE, Encoding.RLE)),
        page);
  }

  private void writePage(PageHeader header, ByteBuffer page) throws IOException {
    var bytes = new ByteArrayOutputStream();
    Util.writePageHeader(header, bytes);
    bytes.write(page.array(), 0, page.position());
    write(bytes.toByteArray());
  }

  private ColumnChunk chunk(Type type, List<String> path, long values, long start, long data) {
    long bytes = position - start;
    var encodings = new ArrayList<>(List.of(Encoding.PLAIN, Encoding.RLE));
    return new ColumnChunk(start)
        .setMeta_data(
            new ColumnMetaData(
                type, encodings, path, CompressionCodec.UNCOMPRESSED, values, bytes, bytes, data));
  }

  private void write(byte[] bytes) throws IOException {
    out.write(bytes);
    position += bytes.length;
  }

  private static ByteBuffer putVarint(ByteBuffer into, int value) {
    return value < 0x80
        ? into.put((byte) value)
        : putVarint(into.put((byte) (value | 0x80)), value >>> 7);
  }

  private static ByteBuffer buffer(int bytes) {
    return ByteBuffer.allocate(bytes).order(ByteOrder.LITTLE_ENDIAN);
  }
}
