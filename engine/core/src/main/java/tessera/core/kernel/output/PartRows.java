package tessera.core.kernel.output;

import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.api.Row;
import tessera.core.spi.ColumnFormat;
import tessera.core.spi.FileStore;

/** A part in typed columns. Its first line decides what they are. */
final class PartRows extends PartFile {
  private static final byte[] NO_TEXT = {};

  private final ColumnFormat format;
  private final List<String> names;
  private final List<Row.Type> columns = new ArrayList<>();
  private long[] numbers = {};
  private byte[][] texts = {};
  private int fields;
  private long rows;

  private ColumnFormat.@Nullable Encoder encoder;

  /** Made once, so that a row allocates nothing. */
  private final Writing addRow = file -> encoder(file).add(numbers, texts);

  PartRows(FileStore files, String location, ColumnFormat format, List<String> names) {
    super(files, location);
    this.format = format;
    this.names = names;
  }

  @Override
  void add(long value) {
    add(Row.Type.INT64, value, NO_TEXT);
  }

  @Override
  void addUnsigned(long value) {
    add(Row.Type.UINT64, value, NO_TEXT);
  }

  @Override
  void addInt32(int value) {
    add(Row.Type.INT32, value, NO_TEXT);
  }

  @Override
  void addUnsignedInt32(int value) {
    add(Row.Type.UINT32, Integer.toUnsignedLong(value), NO_TEXT);
  }

  @Override
  void add(double value) {
    add(Row.Type.DOUBLE, Double.doubleToLongBits(value), NO_TEXT);
  }

  @Override
  void add(byte[] text, int offset, int length) {
    add(Row.Type.TEXT, 0, Arrays.copyOfRange(text, offset, offset + length));
  }

  private void add(Row.Type type, long number, byte[] text) {
    if (rows == 0) {
      columns.add(type);
      numbers = Arrays.copyOf(numbers, columns.size());
      texts = Arrays.copyOf(texts, columns.size());
    } else if (fields == columns.size() || columns.get(fields) != type) {
      throw unlikeTheFirst();
    }
    numbers[fields] = number;
    texts[fields++] = text;
  }

  @Override
  void endLine() {
    if (fields == 0 || fields < columns.size()) {
      throw unlikeTheFirst();
    }
    fields = 0;
    rows++;
    write(addRow);
  }

  @Override
  void finish() {
    if (fields > 0) {
      endLine();
    }
    if (rows > 0) {
      write(file -> encoder(file).finish());
    }
  }

  private ColumnFormat.Encoder encoder(OutputStream file) throws IOException {
    if (encoder == null) {
      encoder = format.begin(file, List.copyOf(columns), names);
    }
    return encoder;
  }

  private IllegalStateException unlikeTheFirst() {
    return new IllegalStateException(
        "Parquet needs fields of the same types in every line, and the first had " + columns);
  }
}
