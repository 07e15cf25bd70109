package tessera.formats.parquet;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.zip.CRC32;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.column.Encoding;
import org.apache.parquet.column.page.DataPage;
import org.apache.parquet.column.page.DataPageV1;
import org.apache.parquet.column.page.DataPageV2;
import org.apache.parquet.column.page.DictionaryPage;
import org.apache.parquet.column.page.PageReader;
import org.apache.parquet.compression.CompressionCodecFactory.BytesInputDecompressor;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DataPageHeaderV2;
import org.apache.parquet.format.DictionaryPageHeader;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.Util;
import org.apache.parquet.hadoop.metadata.ColumnChunkMetaData;
import org.apache.parquet.io.ParquetDecodingException;
import org.jspecify.annotations.Nullable;
import tessera.formats.records.OpenSplit;

/**
 * The pages of one column chunk, read from the file as they are asked for. The library would first
 * put the whole row group on the heap, and a usual one has 128 MiB.
 */
final class ChunkPages implements PageReader {
  private final ColumnChunkMetaData chunk;
  private final BytesInputDecompressor codec;
  private final Buffered in;
  private final long fileBytes;
  private long unreadValues;

  /** The header that has been read, while its page has not. */
  private @Nullable PageHeader next;

  /** It reads up to so many bytes of the file at a time, or a page if that is more. */
  ChunkPages(OpenSplit input, ColumnChunkMetaData chunk, PageCodecs codecs, int bufferBytes) {
    this.chunk = chunk;
    codec = codecs.getDecompressor(chunk.getCodec());
    in =
        new Buffered(
            input.bytesFrom(chunk.getStartingPos()),
            Math.clamp(chunk.getTotalSize(), 1, bufferBytes));
    fileBytes = input.fileBytes;
    unreadValues = chunk.getValueCount();
  }

  @Override
  public long getTotalValueCount() {
    return chunk.getValueCount();
  }

  @Override
  public @Nullable DictionaryPage readDictionaryPage() {
    try {
      if (unreadValues == 0 || header().getType() != PageType.DICTIONARY_PAGE) {
        return null;
      }
      PageHeader header = header();
      DictionaryPageHeader page = header.getDictionary_page_header();
      BytesInput content =
          codec.decompress(BytesInput.from(body()), header.getUncompressed_page_size());
      return new DictionaryPage(content, page.getNum_values(), encoding(page.getEncoding()));
    } catch (IOException e) {
      throw new UncheckedIOException(e.getMessage(), e);
    }
  }

  @Override
  public @Nullable DataPage readPage() {
    try {
      while (unreadValues > 0) {
        PageHeader header = header();
        byte[] body = body();
        DataPage page =
            switch (header.getType()) {
              case DATA_PAGE -> firstVersion(header, body);
              case DATA_PAGE_V2 -> secondVersion(header, body);
              case DICTIONARY_PAGE ->
                  throw new ParquetDecodingException("a dictionary is not its column's first page");
              case INDEX_PAGE -> null;
            };
        if (page != null) {
          unreadValues -= page.getValueCount();
          if (unreadValues < 0 || page.getValueCount() < 0) {
            throw lacksItsValues();
          }
          return page;
        }
      }
      return null;
    } catch (IOException e) {
      throw new UncheckedIOException(e.getMessage(), e);
    }
  }

  private DataPage firstVersion(PageHeader header, byte[] body) throws IOException {
    DataPageHeader page = header.getData_page_header();
    return new DataPageV1(
        codec.decompress(BytesInput.from(body), header.getUncompressed_page_size()),
        page.getNum_values(),
        header.getUncompressed_page_size(),
        /* statistics= */ null,
        encoding(page.getRepetition_level_encoding()),
        encoding(page.getDefinition_level_encoding()),
        encoding(page.getEncoding()));
  }

  /** Its levels come first, and are never compressed. */
  private DataPage secondVersion(PageHeader header, byte[] body) throws IOException {
    DataPageHeaderV2 page = header.getData_page_header_v2();
    int repetitions = page.getRepetition_levels_byte_length();
    int levels = repetitions + page.getDefinition_levels_byte_length();
    BytesInput values = BytesInput.from(body, levels, body.length - levels);
    return DataPageV2.uncompressed(
        page.getNum_rows(),
        page.getNum_nulls(),
        page.getNum_values(),
        BytesInput.from(body, 0, repetitions),
        BytesInput.from(body, repetitions, levels - repetitions),
        encoding(page.getEncoding()),
        page.isIs_compressed() && body.length > levels
            ? codec.decompress(values, header.getUncompressed_page_size() - levels)
            : values,
        /* statistics= */ null);
  }

  private PageHeader header() throws IOException {
    if (next == null) {
      // The next column's pages would pass for this one's. Early writers let only the last page
      // end a little beyond its chunk.
      if (in.position() >= chunk.getStartingPos() + chunk.getTotalSize()) {
        throw lacksItsValues();
      }
      next = Util.readPageHeader(in);
    }
    return next;
  }

  /** Reads the page of {@link #header}, as it is stored. */
  private byte[] body() throws IOException {
    PageHeader header = header();
    next = null;
    if (header.getCompressed_page_size() > Math.min(chunk.getTotalSize(), fileBytes)) {
      throw new ParquetDecodingException("a page is larger than its column");
    }
    byte[] body = new byte[header.getCompressed_page_size()];
    if (in.readNBytes(body, 0, body.length) < body.length) {
      throw new ParquetDecodingException("a page is cut short");
    }
    if (header.isSetCrc()) {
      CRC32 checksum = new CRC32();
      checksum.update(body);
      if ((int) checksum.getValue() != header.getCrc()) {
        throw new ParquetDecodingException(
            "a page of " + chunk.getPath() + " does not match its CRC checksum");
      }
    }
    return body;
  }

  private ParquetDecodingException lacksItsValues() {
    return new ParquetDecodingException(
        "the pages of " + chunk.getPath() + " do not have the values that the footer counts");
  }

  private static final class Buffered extends BufferedInputStream {
    private final OpenSplit.Bytes file;

    Buffered(OpenSplit.Bytes file, int bytes) {
      super(file, bytes);
      this.file = file;
    }

    /** In the file, of the next byte that it gives. */
    long position() {
      return file.position() - (count - pos);
    }
  }

  private static Encoding encoding(org.apache.parquet.format.Encoding stored) {
    return Encoding.valueOf(stored.name());
  }
}
