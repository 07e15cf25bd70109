package tessera.core.spi;

import java.io.IOException;
import java.io.OutputStream;
import tessera.api.Output;

/** What writing a job's output needs besides a {@link FileStore}. Methods block. */
public interface OutputServices {
  ColumnFormat parquet();

  /** A published table that is smaller than this gets no copy in Parquet. */
  default long leastBytesForParquetCopy() {
    return Long.MAX_VALUE;
  }

  /** Says that a job will write this format, so that its library can be loaded meanwhile. */
  default void prepare(Output.Format format) {}

  /** Compresses into a file. Closing the result finishes the data, and leaves the file open. */
  OutputStream compress(Output.Compression compression, OutputStream file) throws IOException;
}
