package tessera.core.kernel.output;

import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.api.Column;
import tessera.api.Row;
import tessera.core.spi.ColumnFormat;
import tessera.core.spi.FileStore;
import tessera.internal.ByteSink;
import tessera.protocol.rows.TextPage;

/** A part in typed columns. Its first line decides what they are, apart from a declared list. */
final class PartRows extends PartFile {
  private final ColumnFormat format;
  private final List<Column> declared;

  /** Where the fields of a declared list begin in a line, if there is one. */
  private final int listStart;

  private final List<Row.Type> columns = new ArrayList<>();
  private long[] numbers = {};
  private @Nullable TextPage[] pages = {};
  private final ByteSink texts = new ByteSink(0);
  private int fields;
  private long rows;

  private ColumnFormat.@Nullable Encoder encoder;

  /** Made once, so that a row allocates nothing. */
  private final Writing addRow = file -> encoder(file).add(numbers, texts.array(), pages, fields);

  PartRows(FileStore files, String location, ColumnFormat format, List<Column> declared) {
    super(files, location);
    this.format = format;
    this.declared = declared;
    listStart =
        !declared.isEmpty() && declared.getLast().list() ? declared.size() - 1 : Integer.MAX_VALUE;
  }

  @Override
  public void addNumber(Row.Type type, long bits) {
    add(type, bits, null);
  }

  @Override
  public void addText(byte[] text, int offset, int length) {
    texts.write(text, offset, length);
    add(Row.Type.TEXT, ColumnFormat.Encoder.range(texts.length() - length, texts.length()), null);
  }

  @Override
  public void addText(TextPage page, int index) {
    if (fields >= listStart || page.encoded() == null) {
      super.addText(page, index);
    } else {
      add(Row.Type.TEXT, index, page);
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private void add(Row.Type type, long number, @Nullable TextPage page) {
    if (fields < listStart && rows == 0) {
      columns.add(type);
    } else if (fields < listStart && (fields == columns.size() || columns.get(fields) != type)) {
      throw unlikeTheFirst();
    }
    if (fields == numbers.length) {
      numbers = Arrays.copyOf(numbers, 2 * fields + 1);
      pages = Arrays.copyOf(pages, numbers.length);
    }
    // A store costs the collector's barrier, and most rows have the page of the row before.
    if (pages[fields] != page) {
      pages[fields] = page;
    }
    numbers[fields++] = number;
  }

  @Override
  public void endLine() {
    if ((fields == 0 && listStart > 0) || fields < columns.size()) {
      throw unlikeTheFirst();
    }
    rows++;
    write(addRow);
    texts.clear();
    fields = 0;
  }

  @Override
  void finish() {
    if (fields > 0) {
      endLine();
    }
    if (rows > 0) {
      write(file -> encoder(file).finish());
      encoder = null;
    }
  }

  private ColumnFormat.Encoder encoder(OutputStream file) throws IOException {
    if (encoder == null) {
      List<Row.Type> types = new ArrayList<>(columns);
      boolean endsInList = listStart < declared.size();
      if (endsInList) {
        types.add(declared.getLast().type().rowType().orElseGet(columns::getFirst));
      }
      encoder = format.begin(file, types, declared.stream().map(Column::name).toList(), endsInList);
    }
    return encoder;
  }

  private IllegalStateException unlikeTheFirst() {
    return new IllegalStateException(
        "Parquet needs fields of the same types in every line, and the first had "
            + columns
            + "; for lines of varying length, declare the last column with Column.asList");
  }
}
