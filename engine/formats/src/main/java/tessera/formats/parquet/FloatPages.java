package tessera.formats.parquet;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;
import org.apache.parquet.bytes.ByteBufferInputStream;
import org.apache.parquet.bytes.BytesUtils;
import org.apache.parquet.bytes.HeapByteBufferAllocator;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.Encoding;
import org.apache.parquet.column.ValuesType;
import org.apache.parquet.column.page.DataPage;
import org.apache.parquet.column.page.DataPageV1;
import org.apache.parquet.column.page.DataPageV2;
import org.apache.parquet.column.page.DictionaryPage;
import org.apache.parquet.column.page.PageReader;
import org.apache.parquet.column.values.ValuesReader;
import org.apache.parquet.column.values.rle.RunLengthBitPackingHybridEncoder;
import org.apache.parquet.io.ParquetDecodingException;
import org.apache.parquet.schema.PrimitiveType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.jspecify.annotations.Nullable;
import tessera.formats.records.RecordBatch;
import tessera.formats.records.ValueType;
import tessera.formats.records.Width;
import tessera.protocol.encoding.Bytes;

/**
 * A cursor in a column chunk of lists of numbers. It reads a list as floats in a few steps, where
 * the library takes several calls for each element.
 */
final class FloatPages implements ColumnChunkReader.Entries {
  private final ColumnDescriptor column;
  private final PrimitiveTypeName type;
  private final int valueBytes;
  private final PageReader pages;
  private float[] dictionary = {};

  private long unread;
  private int unreadInPage;
  private HybridRuns repetitions = new HybridRuns(0, new byte[0]);
  private HybridRuns definitions = repetitions;

  // The page has indexes of the dictionary, or a rarer encoding, or plain values up to the limit.
  private @Nullable HybridRuns indexes;
  private @Nullable ValuesReader encoded;
  private byte[] plain = {};
  private int position;
  private int limit;

  FloatPages(ColumnDescriptor column, PageReader pages) throws IOException {
    this.column = column;
    this.pages = pages;
    type = column.getPrimitiveType().getPrimitiveTypeName();
    valueBytes =
        switch (type) {
          case DOUBLE, INT64 -> Long.BYTES;
          case FLOAT, INT32 -> Integer.BYTES;
          default -> Short.BYTES;
        };
    unread = pages.getTotalValueCount();
    DictionaryPage page = pages.readDictionaryPage();
    if (page != null) {
      beginPlain(page.getBytes().toInputStream());
      Objects.checkIndex(page.getDictionarySize(), (limit - position) / valueBytes + 1);
      dictionary = new float[page.getDictionarySize()];
      readPlain(dictionary, 0, dictionary.length);
    }
  }

  /** Of a column that has no decimals. Wide unsigned integers are left to the library. */
  static boolean reads(ValueType type, PrimitiveType field) {
    return ColumnChunkReader.typeOf(field) == type
        && (type == ValueType.REAL
            || type == ValueType.INT32
            || type == ValueType.INT64
            || ParquetColumns.widthOf(field) == Width.UINT8);
  }

  @Override
  public int repetitionLevel() {
    return hasEntry() ? repetitions.peek() : 0;
  }

  @Override
  public int definitionLevel() {
    if (!hasEntry()) {
      throw new ParquetDecodingException("a column has fewer rows than its row group");
    }
    return definitions.peek();
  }

  @Override
  public void skipValue() {
    skipValues(1);
  }

  @Override
  public void consume() {
    repetitions.skip(1);
    definitions.skip(1);
    unreadInPage--;
    unread--;
  }

  @Override
  public void skipRow(int presentLevel) {
    do {
      boolean present = definitionLevel() == presentLevel;
      int count = consumeAlike();
      skipValues(present ? count : 0);
    } while (repetitionLevel() > 0);
  }

  /**
   * Puts the next row's elements in the column's floats from an index on, and returns their end.
   */
  int readRow(int elementLevel, RecordBatch.Column into, int from) {
    float[] floats = into.floats == null ? new float[0] : into.floats;
    int end = from;
    do {
      int level = definitionLevel();
      int count = consumeAlike();
      if (level >= elementLevel) {
        if (Math.addExact(end, count) > floats.length) {
          floats = Arrays.copyOf(floats, Math.max(end + count, 2 * floats.length));
        }
        if (level == column.getMaxDefinitionLevel()) {
          readValues(floats, end, count);
        } else {
          Arrays.fill(floats, end, end + count, Float.NaN);
        }
        end += count;
      }
    } while (repetitionLevel() > 0);
    into.floats = floats;
    return end;
  }

  /** Passes the levels of the next entry, and of some that share its row, page and definition. */
  private int consumeAlike() {
    int most = Math.min(definitions.alike(), unreadInPage);
    repetitions.skip(1);
    int count = 1 + repetitions.skipWhile(1, most - 1);
    definitions.advance(count);
    unreadInPage -= count;
    unread -= count;
    return count;
  }

  private void skipValues(int count) {
    if (indexes != null) {
      indexes.skip(count);
    } else if (encoded != null) {
      encoded.skip(count);
    } else {
      takePlain(count);
    }
  }

  private void readValues(float[] into, int offset, int count) {
    if (indexes != null) {
      indexes.lookUp(dictionary, into, offset, count);
    } else if (encoded == null) {
      readPlain(into, offset, count);
    } else {
      for (int i = offset; i < offset + count; i++) {
        into[i] =
            switch (type) {
              case FLOAT -> encoded.readFloat();
              case DOUBLE -> (float) encoded.readDouble();
              case INT32 -> (float) encoded.readInteger();
              case INT64 -> (float) (double) encoded.readLong();
              default -> Float.float16ToFloat(encoded.readBytes().get2BytesLittleEndian());
            };
      }
    }
  }

  private void readPlain(float[] into, int offset, int count) {
    int at = takePlain(count);
    switch (type) {
      case FLOAT -> Width.FLOAT32.unpack(plain, at, into, offset, count);
      case INT32 -> {
        for (int i = 0; i < count; i++) {
          into[offset + i] = (float) Bytes.getInt(plain, at + i * Integer.BYTES);
        }
      }
      case DOUBLE, INT64 -> {
        for (int i = 0; i < count; i++) {
          long bits = Bytes.getLong(plain, at + i * Long.BYTES);
          double value =
              type == PrimitiveTypeName.DOUBLE ? Double.longBitsToDouble(bits) : (double) bits;
          into[offset + i] = (float) value;
        }
      }
      default -> Width.FLOAT16.unpack(plain, at, into, offset, count);
    }
  }

  /** Returns where they begin. */
  private int takePlain(int count) {
    if (count > (limit - position) / valueBytes) {
      throw new ParquetDecodingException("a page has too few values");
    }
    position += count * valueBytes;
    return position - count * valueBytes;
  }

  private boolean hasEntry() {
    if (unread > 0 && unreadInPage == 0) {
      try {
        readPage(Objects.requireNonNull(pages.readPage(), "a page is missing"));
      } catch (IOException e) {
        throw new UncheckedIOException(e.getMessage(), e);
      }
    }
    return unread > 0;
  }

  private void readPage(DataPage page) throws IOException {
    unreadInPage = page.getValueCount();
    Objects.checkIndex(unreadInPage - 1, unread);
    int repetitionBits = BytesUtils.getWidthFromMaxInt(column.getMaxRepetitionLevel());
    int definitionBits = BytesUtils.getWidthFromMaxInt(column.getMaxDefinitionLevel());
    if (page instanceof DataPageV1 first) {
      ByteBufferInputStream in = first.getBytes().toInputStream();
      repetitions = levels(repetitionBits, first.getRlEncoding(), ValuesType.REPETITION_LEVEL, in);
      definitions = levels(definitionBits, first.getDlEncoding(), ValuesType.DEFINITION_LEVEL, in);
      beginValues(first.getValueEncoding(), in);
    } else {
      DataPageV2 second = (DataPageV2) page;
      repetitions =
          new HybridRuns(
              repetitionBits, second.getRepetitionLevels().toInputStream().readAllBytes());
      definitions =
          new HybridRuns(
              definitionBits, second.getDefinitionLevels().toInputStream().readAllBytes());
      beginValues(second.getDataEncoding(), second.getData().toInputStream());
    }
  }

  /** The earliest writers only packed their levels, which are then encoded anew. */
  private HybridRuns levels(int bits, Encoding encoding, ValuesType kind, ByteBufferInputStream in)
      throws IOException {
    if (encoding == Encoding.RLE) {
      return new HybridRuns(bits, in.readNBytes(BytesUtils.readIntLittleEndian(in)));
    }
    ValuesReader reader = encoding.getValuesReader(column, kind);
    reader.initFromPage(unreadInPage, in);
    try (var runs =
        new RunLengthBitPackingHybridEncoder(bits, 64, 1 << 20, new HeapByteBufferAllocator())) {
      for (int i = 0; i < unreadInPage; i++) {
        runs.writeInt(reader.readInteger());
      }
      return new HybridRuns(bits, runs.toBytes().toInputStream().readAllBytes());
    }
  }

  private void beginValues(Encoding encoding, ByteBufferInputStream in) throws IOException {
    indexes = null;
    encoded = null;
    if (encoding.usesDictionary()) {
      // A page of nulls may lack even the width.
      indexes = new HybridRuns(in.available() > 0 ? in.read() : 1, in.readNBytes(in.available()));
    } else if (encoding == Encoding.PLAIN) {
      beginPlain(in);
    } else {
      encoded = encoding.getValuesReader(column, ValuesType.VALUES);
      encoded.initFromPage(unreadInPage, in);
    }
  }

  private void beginPlain(ByteBufferInputStream in) throws IOException {
    ByteBuffer bytes = PageCodecs.restOf(in);
    plain = bytes.array();
    position = bytes.arrayOffset();
    limit = position + bytes.limit();
  }
}
