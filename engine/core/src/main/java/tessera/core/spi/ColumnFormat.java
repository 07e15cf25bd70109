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
   * @param endsInList whether the last column is a list, of all the fields of a row that remain
   */
  Encoder begin(OutputStream file, List<Row.Type> columns, List<String> names, boolean endsInList)
      throws IOException;

  /** One file being written. */
  interface Encoder {
    /**
     * Adds a row. A field's number is its value, the bits of a double, or for text a {@link #range}
     * of the array.
     */
    void add(long[] numbers, byte[] text, int fields) throws IOException;

    static long range(int start, int end) {
      return (long) start << Integer.SIZE | end;
    }

    /** Writes the rest of the file. */
    void finish() throws IOException;
  }
}
