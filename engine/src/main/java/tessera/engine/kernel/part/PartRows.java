package tessera.engine.kernel.part;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tessera.api.Output;
import tessera.engine.port.ColumnFormat;
import tessera.engine.port.ColumnFormat.ColumnType;
import tessera.engine.port.FileStore;
import tessera.engine.step.Lane;

/** A part in typed columns. Its first line decides what they are. */
final class PartRows implements Part {
  private static final int ROWS_A_CHECK = 4096;

  private final FileStore files;
  private final String location;
  private final Lane lane;
  private final ColumnFormat format;
  private final List<ColumnType> columns = new ArrayList<>();
  private long[] numbers = {};
  private String[] texts = {};
  private int fields;
  private long rows;
  private FileStore.@Nullable Writer writer;
  private ColumnFormat.@Nullable Encoder encoder;
  private @Nullable IOException failure;

  PartRows(FileStore files, String location, Lane lane, ColumnFormat format) {
    this.files = files;
    this.location = location;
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
    try {
      encoder().add(numbers, texts);
    } catch (IOException e) {
      throw failed(e);
    }
  }

  @Override
  public boolean commit() {
    if (fields > 0) {
      endLine();
    }
    try {
      if (writer != null) {
        encoder().finish();
        writer.commit();
      }
      return writer != null;
    } catch (IOException e) {
      throw failed(e);
    }
  }

  @Override
  public Optional<IOException> failure() {
    return Optional.ofNullable(failure);
  }

  @Override
  public void close() throws IOException {
    if (writer != null) {
      writer.close();
    }
  }

  private ColumnFormat.Encoder encoder() throws IOException {
    if (failure != null) {
      throw failure;
    }
    if (encoder == null) {
      writer = files.create(location);
      encoder = format.begin(writer, List.copyOf(columns));
    }
    return encoder;
  }

  private UncheckedIOException failed(IOException cause) {
    failure = cause;
    return new UncheckedIOException(cause);
  }

  private IllegalStateException unlikeTheFirst() {
    return new IllegalStateException(
        "Parquet needs fields of the same types in every line, and the first had " + columns);
  }
}
