package tessera.formats.parquet;

import com.github.luben.zstd.Zstd;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.zip.CRC32;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.Util;
import org.jspecify.annotations.Nullable;
import tessera.core.spi.ColumnFormat;
import tessera.internal.ByteSink;
import tessera.protocol.rows.TextPage;

/**
 * Holds one column of a row group, as pages that are compressed with zstd. If it is given all texts
 * of a {@link TextPage} in order, it copies that page. For one thread.
 */
final class ColumnChunkWriter {
  /** Its buffers stay in the processor's cache, and under half of the collector's least region. */
  private static final int PAGE_BYTES = 192 << 10;

  private final Type type;
  private final List<String> path;
  private final ColumnValues values;
  private final ByteSink plain = new ByteSink(0);
  private final ByteSink packed = new ByteSink(0);
  private final List<ByteBuffer> pieces = new ArrayList<>();

  // For each entry of a list's page: whether it continues a row, and whether it is an element.
  private final BitSet repeated = new BitSet();
  private final BitSet defined = new BitSet();

  private int pageEntries;
  private int pageBytes;

  /**
   * The page whose first few texts are the latest values. They are neither spelt nor counted yet.
   */
  private @Nullable TextPage begun;

  private int begunTexts;
  private final TextPage.Reader spelling;

  private long entries;
  private long emptyLists;
  private long plainBytes;
  private long storedBytes;

  /**
   * @param path the column's name, or a list's three
   */
  ColumnChunkWriter(Type type, List<String> path, ColumnValues values) {
    this.type = type;
    this.path = path;
    this.values = values;
    spelling =
        (text, offset, length) ->
            pageBytes += values.add(ColumnFormat.Encoder.range(offset, offset + length), text);
  }

  /** Those of its finished pages. */
  long storedBytes() {
    return storedBytes;
  }

  /** Returns whether that ended a page, as {@link #addList} does. */
  boolean add(long number, byte[] text) throws IOException {
    boolean endedPage = begun != null && spellBegun();
    pageBytes += values.add(number, text);
    return endRow(1) || endedPage;
  }

  /** The same for a text of a page that can be copied. */
  @SuppressWarnings("ReferenceEquality")
  boolean add(TextPage page, int index) throws IOException {
    boolean endedPage = false;
    if (page != begun || index != begunTexts) {
      endedPage = spellBegun();
      if (index > 0 || !values.takesPages()) {
        return spell(page, index) || endedPage;
      }
      begun = page;
    }
    TextPage.Encoded encoded = Objects.requireNonNull(page.encoded());
    if (++begunTexts < encoded.count()) {
      return endedPage;
    }
    copy(encoded);
    return true;
  }

  private boolean spellBegun() throws IOException {
    boolean endedPage = false;
    for (int index = 0; begun != null && index < begunTexts; index++) {
      endedPage |= spell(begun, index);
    }
    begun = null;
    begunTexts = 0;
    return endedPage;
  }

  private boolean spell(TextPage page, int index) throws IOException {
    page.spell(index, spelling);
    return endRow(1);
  }

  private void copy(TextPage.Encoded page) throws IOException {
    begun = null;
    begunTexts = 0;
    values.beforeCopy();
    if (pageEntries > 0) {
      endPage();
    }
    values.copied(page);
    int length = page.to() - page.from();
    ByteBuffer body =
        length < page.plainBytes()
            ? ByteBuffer.wrap(page.array(), page.from(), length)
            : compress(page.array(), page.from(), length);
    addPage(body, page.plainBytes(), page.count());
  }

  boolean addList(long[] numbers, int from, int to, byte[] text) throws IOException {
    for (int field = from; field < to; field++) {
      pageBytes += values.add(numbers[field], text);
    }
    int rowEntries = Math.max(1, to - from);
    repeated.set(pageEntries + 1, pageEntries + rowEntries);
    defined.set(pageEntries, pageEntries + to - from);
    emptyLists += from == to ? 1 : 0;
    pageBytes++;
    return endRow(rowEntries);
  }

  private boolean endRow(int rowEntries) throws IOException {
    pageEntries += rowEntries;
    if (pageBytes < PAGE_BYTES) {
      return false;
    }
    endPage();
    return true;
  }

  private void endPage() throws IOException {
    plain.clear();
    if (path.size() > 1) {
      writeLevels(repeated);
      writeLevels(defined);
    }
    values.writePage(plain);
    addPage(compress(plain.array(), 0, plain.length()), plain.length(), pageEntries);
    pageEntries = 0;
    pageBytes = 0;
  }

  private void addPage(ByteBuffer body, int plainLength, int count) throws IOException {
    CRC32 checksum = new CRC32();
    checksum.update(body.duplicate());
    ByteSink header = new ByteSink(0);
    Util.writePageHeader(
        new PageHeader(PageType.DATA_PAGE, plainLength, body.remaining())
            .setCrc((int) checksum.getValue())
            .setData_page_header(
                new DataPageHeader(count, values.encoding(), Encoding.RLE, Encoding.RLE)),
        header);
    pieces.add(ByteBuffer.wrap(header.toArray()));
    pieces.add(body);
    plainBytes += header.length() + plainLength;
    storedBytes += header.length() + body.remaining();
    entries += count;
  }

  /** As one bit-packed run, after its length. */
  private void writeLevels(BitSet levels) {
    int groups = Math.ceilDiv(pageEntries, Byte.SIZE);
    packed.clear();
    packed.writeVarint(2L * groups + 1);
    packed.write(Arrays.copyOf(levels.toByteArray(), groups));
    plain.writeInt(Integer.reverseBytes(packed.length()));
    plain.write(packed.array(), 0, packed.length());
    levels.clear();
  }

  private ByteBuffer compress(byte[] bytes, int offset, int length) {
    packed.clear();
    packed.reserve((int) Zstd.compressBound(length));
    long stored =
        Zstd.compressByteArray(
            packed.array(), 0, packed.length(), bytes, offset, length, /* level= */ 1);
    return ByteBuffer.wrap(Arrays.copyOf(packed.array(), (int) stored));
  }

  /** Writes the chunk at an offset of the file, and begins the next. */
  ColumnChunk writeTo(OutputStream file, long offset) throws IOException {
    spellBegun();
    if (pageEntries > 0) {
      endPage();
    }
    for (ByteBuffer piece : pieces) {
      file.write(piece.array(), piece.position(), piece.remaining());
    }
    List<Encoding> encodings = List.of(values.encoding(), Encoding.RLE);
    ColumnMetaData chunk =
        new ColumnMetaData(
                type,
                encodings,
                path,
                CompressionCodec.ZSTD,
                entries,
                plainBytes,
                storedBytes,
                offset)
            .setStatistics(values.takeBounds().setNull_count(emptyLists));
    pieces.clear();
    entries = 0;
    emptyLists = 0;
    plainBytes = 0;
    storedBytes = 0;
    return new ColumnChunk(0).setMeta_data(chunk);
  }
}
