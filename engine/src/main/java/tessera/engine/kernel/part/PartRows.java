package tessera.engine.kernel.part;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.api.Output;
import tessera.engine.port.ColumnFormat;
import tessera.engine.port.ColumnFormat.ColumnType;
import tessera.engine.port.FileStore;
import tessera.engine.step.Lane;

/** A part in typed columns. Its first line decides what they are. */
final class PartRows extends PartFile {
  private static final int ROWS_A_CHECK = 4096;

  private final Lane lane;
  private final ColumnFormat format;
  private final List<ColumnType> columns = new ArrayList<>();
  private long[] numbers = {};
  private String[] texts = {};
  private int fields;
  private long rows;

  private ColumnFormat.@Nullable Encoder encoder;

  /** Made once, so that a row allocates nothing. */
  private final Writing addRow = file -> encoder(file).add(numbers, texts);

  PartRows(FileStore files, String location, Lane lane, ColumnFormat format) {
    super(files, location);
    this.lane = lane;
    this.format = format;
  }

  @Override
  public Output.Lines add(long value) {
    return add(ColumnType.SIGNED, value, "");
  }

  @Override
  public Output.Lines addUnsigned(long value) {
    return add(ColumnType.UNSIGNED, value, "");
  }

  @Override
  public Output.Lines add(double value) {
    return add(ColumnType.DOUBLE, Double.doubleToLongBits(value), "");
  }

  @Override
  public Output.Lines add(String text) {
    return add(ColumnType.TEXT, 0, text);
  }

  private Output.Lines add(ColumnType type, long number, String text) {
    if (rows == 0) {
      columns.add(type);
      numbers = Arrays.copyOf(numbers, columns.size());
      texts = Arrays.copyOf(texts, columns.size());
    } else if (fields == columns.size() || columns.get(fields) != type) {
      throw unlikeTheFirst();
    }
    numbers[fields] = number;
    texts[fields++] = text;
    return this;
  }

  @Override
  public void endLine() {
    if (fields == 0 || fields < columns.size()) {
      throw unlikeTheFirst();
    }
    fields = 0;
    if (rows++ % ROWS_A_CHECK == 0) {
      lane.checkAborted();
    }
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

  private ColumnFormat.Encoder encoder(FileStore.Writer file) throws IOException {
    if (encoder == null) {
      encoder = format.begin(file, List.copyOf(columns));
    }
    return encoder;
  }

  private IllegalStateException unlikeTheFirst() {
    return new IllegalStateException(
        "Parquet needs fields of the same types in every line, and the first had " + columns);
  }
}
