package tessera.core.spi;

import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.api.Row;
import tessera.protocol.rows.TextPage;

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
    /** Fields beyond the end of the pages have none. */
    TextPage[] NO_PAGES = {};

    /**
     * Adds a row. A field's number is its value, the bits of a double, or for text a {@link #range}
     * of the array.
     */
    default void add(long[] numbers, byte[] text, int fields) throws IOException {
      add(numbers, text, NO_PAGES, fields);
    }

    /**
     * The same, but a field that has a page is that page's text at the index that is its number.
     * The pages can be copied, and none is for a list.
     */
    void add(long[] numbers, byte[] text, @Nullable TextPage[] pages, int fields)
        throws IOException;

    static long range(int start, int end) {
      return (long) start << Integer.SIZE | end;
    }

    /** Writes the rest of the file. */
    void finish() throws IOException;
  }
}
