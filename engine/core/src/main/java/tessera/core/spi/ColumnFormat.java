package tessera.core.spi;

import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import tessera.api.Row;

/** Writes results as typed columns, as Parquet does. Methods block. */
public interface ColumnFormat {
  /**
   * Begins a file with these columns. The stream is never closed.
   *
   * @param names one for each column, or none for the usual names
   */
  Encoder begin(OutputStream file, List<Row.Type> columns, List<String> names) throws IOException;

  default Encoder begin(OutputStream file, List<Row.Type> columns) throws IOException {
    return begin(file, columns, List.of());
  }

  /** One file being written. */
  interface Encoder {
    /** Adds a row. Each column's value is at its index in one array; a double is given as bits. */
    void add(long[] numbers, byte[][] texts) throws IOException;

    /** Writes the rest of the file. */
    void finish() throws IOException;
  }
}
