package tessera.formats.parquet;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.bytes.BytesUtils;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.Encoding;
import org.apache.parquet.column.page.DataPage;
import org.apache.parquet.column.page.DataPageV1;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Util;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import tessera.formats.records.OpenSplit;

/**
 * Compares the numbers in a footer with each other. A footer has no checksum, and the library
 * believes it: it reads as many rows as a row group claims, and gives a group whose middle seems to
 * lie outside the file to no split.
 */
final class FooterCheck {
  /** The footer's length, and the magic number. */
  private static final int TAIL_BYTES = 8;

  /** Some writers put more after a column than the footer says, but not this much. */
  private static final int UNLISTED_BYTES = 64 << 10;

  private FooterCheck() {}

  /** Returns the number of rows, or throws if the footer contradicts itself. */
  static long countRows(OpenSplit input, MessageType schema) throws IOException {
    long tail = input.fileBytes - TAIL_BYTES;
    byte[] length = input.peekFrom(tail).readNBytes(Integer.BYTES);
    long start = tail - ByteBuffer.wrap(length).order(ByteOrder.LITTLE_ENDIAN).getInt();
    FileMetaData footer = Util.readFileMetaData(new BufferedInputStream(input.peekFrom(start)));
    List<ColumnDescriptor> columns = schema.getColumns();
    long rows = 0;
    for (RowGroup group : footer.getRow_groups()) {
      checkCounts(group, columns);
      require(
          group.getNum_rows() == 0 || liesIn(group, input.fileBytes),
          "a row group lies outside it");
      rows += group.getNum_rows();
    }
    // Some early writers left the total at 0.
    require(rows == footer.getNum_rows() || footer.getNum_rows() == 0, "its counts of rows differ");
    if (rows > 0 && !input.rules.isEarlier()) {
      requireOneFile(input, start - endOfData(footer));
    }
    return rows;
  }

  /**
   * The footer of files that were joined is the last one's, but its offsets lead into the first.
   * The last one then begins after as many bytes as the footer does not account for.
   */
  private static void requireOneFile(OpenSplit input, long unaccounted) throws IOException {
    if (unaccounted > TAIL_BYTES && unaccounted < input.fileBytes) {
      long from = Math.max(0, unaccounted - UNLISTED_BYTES);
      byte[] bytes = input.peekFrom(from).readNBytes((int) (unaccounted - from) + Integer.BYTES);
      require(
          !new String(bytes, ISO_8859_1).contains("PAR1PAR1"),
          "it is several files joined, which Parquet does not allow; give their directory");
    }
  }

  private static long endOfData(FileMetaData footer) {
    long end = 0;
    for (RowGroup group : footer.getRow_groups()) {
      for (ColumnChunk chunk : group.getColumns()) {
        ColumnMetaData column = chunk.getMeta_data();
        long dictionary = column.getDictionary_page_offset();
        long start =
            dictionary > 0
                ? Math.min(dictionary, column.getData_page_offset())
                : column.getData_page_offset();
        end = Math.max(end, start + column.getTotal_compressed_size());
        end = Math.max(end, column.getBloom_filter_offset() + column.getBloom_filter_length());
        end = Math.max(end, chunk.getColumn_index_offset() + chunk.getColumn_index_length());
        end = Math.max(end, chunk.getOffset_index_offset() + chunk.getOffset_index_length());
      }
    }
    return end;
  }

  /**
   * Throws if a column that the schema calls required was written as optional, so that a page's
   * levels would be read as values. Such a page starts with one run that says that all its values
   * are there. Returns the page anew, since its bytes may be read only once.
   */
  static DataPage checkRequired(DataPage page, ColumnDescriptor column) {
    PrimitiveTypeName type = column.getPrimitiveType().getPrimitiveTypeName();
    // Booleans may themselves be encoded as levels are.
    if (!(page instanceof DataPageV1 first)
        || column.getMaxDefinitionLevel() > 0
        || first.getDlEncoding() != Encoding.RLE
        || type == PrimitiveTypeName.BOOLEAN) {
      return page;
    }
    try {
      int count = first.getValueCount();
      ByteBuffer bytes = PageCodecs.restOf(first.getBytes().toInputStream());
      ByteArrayOutputStream run = new ByteArrayOutputStream();
      BytesUtils.writeUnsignedVarInt(count << 1, run);
      run.write(1);
      byte[] levels =
          ByteBuffer.allocate(Integer.BYTES + run.size())
              .order(ByteOrder.LITTLE_ENDIAN)
              .putInt(run.size())
              .put(run.toByteArray())
              .array();
      // Numbers can look like that, but then the page has nothing to spare.
      int width = type == PrimitiveTypeName.INT32 ? Integer.BYTES : Long.BYTES;
      boolean onlyValues = bytes.limit() == (long) count * width;
      require(
          onlyValues || bytes.mismatch(ByteBuffer.wrap(levels)) != levels.length,
          "a column that it calls required was written as optional");
      return new DataPageV1(
          BytesInput.from(bytes),
          count,
          first.getUncompressedSize(),
          first.getStatistics(),
          first.getRlEncoding(),
          first.getDlEncoding(),
          first.getValueEncoding());
    } catch (IOException e) {
      throw new UncheckedIOException(e.getMessage(), e);
    }
  }

  private static void checkCounts(RowGroup group, List<ColumnDescriptor> columns)
      throws IOException {
    long rows = group.getNum_rows();
    require(rows == 0 || group.getColumnsSize() == columns.size(), "a row group has other columns");
    for (int i = 0; i < group.getColumnsSize(); i++) {
      long values = group.getColumns().get(i).getMeta_data().getNum_values();
      boolean inList = rows > 0 && columns.get(i).getMaxRepetitionLevel() > 0;
      require(inList ? values >= rows : values == rows, "its counts of rows and values differ");
    }
  }

  /** Finds the group's middle as the library does. */
  private static boolean liesIn(RowGroup group, long fileBytes) {
    ColumnMetaData first = group.getColumns().getFirst().getMeta_data();
    long start =
        first.isSetDictionary_page_offset()
            ? Math.min(first.getDictionary_page_offset(), first.getData_page_offset())
            : first.getData_page_offset();
    long bytes =
        group.isSetTotal_compressed_size()
            ? group.getTotal_compressed_size()
            : group.getColumns().stream()
                .map(ColumnChunk::getMeta_data)
                .mapToLong(ColumnMetaData::getTotal_compressed_size)
                .sum();
    long middle = start + bytes / 2;
    return middle >= 0 && middle < fileBytes;
  }

  private static void require(boolean sound, String otherwise) throws IOException {
    if (!sound) {
      throw new IOException(otherwise);
    }
  }
}
