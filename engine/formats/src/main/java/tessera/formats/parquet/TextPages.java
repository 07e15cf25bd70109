package tessera.formats.parquet;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.function.IntSupplier;
import org.apache.parquet.bytes.ByteBufferInputStream;
import org.apache.parquet.bytes.BytesUtils;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.Encoding;
import org.apache.parquet.column.ValuesType;
import org.apache.parquet.column.page.DataPage;
import org.apache.parquet.column.page.DataPageV1;
import org.apache.parquet.column.page.DataPageV2;
import org.apache.parquet.column.page.DictionaryPage;
import org.apache.parquet.column.page.PageReader;
import org.apache.parquet.column.values.RequiresPreviousReader;
import org.apache.parquet.column.values.ValuesReader;
import org.apache.parquet.column.values.rle.RunLengthBitPackingHybridDecoder;
import org.apache.parquet.io.ParquetDecodingException;
import org.jspecify.annotations.Nullable;
import tessera.protocol.encoding.Bytes;

/**
 * A cursor in a column chunk of strings. Unlike the library's, it makes no object for a string that
 * is plain or in the dictionary, but says where that lies.
 */
final class TextPages implements ColumnChunkReader.Entries {
  // The current string, if the entry has one.
  byte[] text = {};
  int start;
  int end;

  private final ColumnDescriptor column;
  private final PageReader pages;
  private byte[] dictionary = {};

  /** Where each of the dictionary's strings has its length, and where the last ends. */
  private int[] offsets = {0};

  private long unread;
  private int unreadInPage;
  private int repetition;
  private int definition;
  private IntSupplier repetitions = () -> 0;
  private IntSupplier definitions = () -> 0;

  // The page has indexes of the dictionary, or a rarer encoding, or plain strings up to the limit.
  private @Nullable IntSupplier indexes;
  private @Nullable ValuesReader encoded;
  private int limit;

  TextPages(ColumnDescriptor column, PageReader pages) throws IOException {
    this.column = column;
    this.pages = pages;
    unread = pages.getTotalValueCount();
    DictionaryPage page = pages.readDictionaryPage();
    if (page != null) {
      beginPlain(page.getBytes().toInputStream());
      Objects.checkIndex(page.getDictionarySize(), (limit - end) / Integer.BYTES + 1);
      dictionary = text;
      offsets = new int[page.getDictionarySize() + 1];
      offsets[0] = end;
      for (int i = 1; i < offsets.length; i++) {
        nextPlain();
        offsets[i] = end;
      }
    }
    consume();
  }

  @Override
  public int repetitionLevel() {
    return repetition;
  }

  @Override
  public int definitionLevel() {
    if (unread < 0) {
      throw new ParquetDecodingException("a column has fewer rows than its row group");
    }
    return definition;
  }

  @Override
  public void skipValue() {}

  @Override
  public void consume() {
    if (--unread < 0) {
      repetition = 0;
      return;
    } else if (unreadInPage == 0) {
      readPage();
    }
    unreadInPage--;
    repetition = repetitions.getAsInt();
    definition = definitions.getAsInt();
    if (definition < column.getMaxDefinitionLevel()) {
      return;
    } else if (indexes != null) {
      int index = indexes.getAsInt();
      start = offsets[index] + Integer.BYTES;
      end = offsets[index + 1];
    } else if (encoded != null) {
      text = encoded.readBytes().getBytesUnsafe();
      start = 0;
      end = text.length;
    } else {
      nextPlain();
    }
  }

  private void nextPlain() {
    int length = Bytes.getInt(text, end);
    start = end + Integer.BYTES;
    if (length < 0 || length > limit - start) {
      throw new ParquetDecodingException("a string goes beyond its page");
    }
    end = start + length;
  }

  private void readPage() {
    DataPage page = Objects.requireNonNull(pages.readPage(), "a page is missing");
    unreadInPage = page.getValueCount();
    try {
      if (page instanceof DataPageV1 first) {
        ByteBufferInputStream in = first.getBytes().toInputStream();
        repetitions = readerOf(first.getRlEncoding(), ValuesType.REPETITION_LEVEL, in)::readInteger;
        definitions = readerOf(first.getDlEncoding(), ValuesType.DEFINITION_LEVEL, in)::readInteger;
        beginValues(first.getValueEncoding(), in);
      } else {
        DataPageV2 second = (DataPageV2) page;
        repetitions =
            levels(column.getMaxRepetitionLevel(), second.getRepetitionLevels().toInputStream());
        definitions =
            levels(column.getMaxDefinitionLevel(), second.getDefinitionLevels().toInputStream());
        beginValues(second.getDataEncoding(), second.getData().toInputStream());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e.getMessage(), e);
    }
  }

  private void beginValues(Encoding encoding, ByteBufferInputStream in) throws IOException {
    ValuesReader before = encoded;
    indexes = null;
    encoded = null;
    if (encoding.usesDictionary()) {
      text = dictionary;
      // A page of nulls may lack even the width.
      indexes = hybrid(in.available() > 0 ? in.read() : 1, in);
    } else if (encoding == Encoding.PLAIN) {
      beginPlain(in);
    } else {
      encoded = readerOf(encoding, ValuesType.VALUES, in);
      // Early writers let a page's first string share a prefix with the last page's (PARQUET-246).
      if (before instanceof RequiresPreviousReader
          && encoded instanceof RequiresPreviousReader next) {
        next.setPreviousReader(before);
      }
    }
  }

  private void beginPlain(ByteBufferInputStream in) throws IOException {
    ByteBuffer bytes = PageCodecs.restOf(in);
    text = bytes.array();
    end = bytes.arrayOffset();
    limit = end + bytes.limit();
  }

  private ValuesReader readerOf(Encoding encoding, ValuesType type, ByteBufferInputStream in)
      throws IOException {
    ValuesReader reader = encoding.getValuesReader(column, type);
    reader.initFromPage(unreadInPage, in);
    return reader;
  }

  private static IntSupplier levels(int most, InputStream in) {
    return most == 0 ? () -> 0 : hybrid(BytesUtils.getWidthFromMaxInt(most), in);
  }

  private static IntSupplier hybrid(int bits, InputStream in) {
    var decoder = new RunLengthBitPackingHybridDecoder(bits, in);
    return () -> {
      try {
        return decoder.readInt();
      } catch (IOException e) {
        throw new UncheckedIOException(e.getMessage(), e);
      }
    };
  }
}
