package tessera.formats;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import tessera.api.Output;
import tessera.api.Row;
import tessera.core.spi.ColumnFormat;
import tessera.core.spi.FileStore;
import tessera.core.spi.LocalDisk;
import tessera.core.spi.OutputServices;
import tessera.formats.compression.Compression;
import tessera.formats.edges.EdgeFiles;
import tessera.formats.edges.EdgeOptions;
import tessera.formats.edges.EdgeReader;
import tessera.formats.local.UnlinkedFiles;
import tessera.formats.optional.OptionalLibraries;
import tessera.formats.records.RecordFiles;
import tessera.formats.remote.InterruptibleCall;

/** Makes the real implementations of the core's storage interfaces. */
public final class Storage {
  private static final FileStore FILES = new FilesByScheme();
  private static final AtomicBoolean PARQUET_PREPARED = new AtomicBoolean();

  private Storage() {}

  /** Files at plain paths, {@code hdfs://} and {@code s3://}. Connects on first use. */
  public static FileStore files() {
    return FILES;
  }

  /** Begins to load the client of HDFS, so that its first use is quicker. It sends nothing. */
  public static Future<?> warmUpHdfs() {
    return InterruptibleCall.start(
        () -> OptionalLibraries.instance(Callable.class, "tessera.formats.hdfs.HdfsWarmup").call());
  }

  /** Temporary files in a directory of this machine. */
  public static LocalDisk localDisk(Path directory) {
    return new UnlinkedFiles(directory);
  }

  /** Edges from the files of any store, and from {@code generated:} graphs. */
  public static EdgeReader links(FileStore files) {
    return links(files, EdgeOptions.NONE);
  }

  /** The same, as a graph's options have them read. */
  public static EdgeReader links(FileStore files, EdgeOptions options) {
    return new EdgeFiles(new RecordFiles(files), options);
  }

  /** Formats for results. A library is loaded when its first file begins. */
  public static OutputServices output() {
    return output(Long.MAX_VALUE);
  }

  /** The same for a job's processes in a real cluster, which always have Parquet's library. */
  public static OutputServices outputOfCluster() {
    return output(16 << 20);
  }

  private static OutputServices output(long leastBytesForParquetCopy) {
    return new OutputServices() {
      @Override
      public long leastBytesForParquetCopy() {
        return leastBytesForParquetCopy;
      }

      @Override
      public ColumnFormat parquet() {
        return (file, columns, names, endsInList) ->
            OptionalLibraries.instance(ColumnFormat.class, "tessera.formats.parquet.ParquetResults")
                .begin(file, columns, names, endsInList);
      }

      /**
       * Otherwise all of a worker's threads would wait while the first loads a thousand classes.
       */
      @Override
      public void prepare(Output.Format format) {
        if (format == Output.Format.PARQUET && !PARQUET_PREPARED.getAndSet(true)) {
          InterruptibleCall.detach(this::writeOneRow);
        }
      }

      private void writeOneRow() throws IOException {
        List<Row.Type> types = List.of(Row.Type.TEXT, Row.Type.UINT64, Row.Type.DOUBLE);
        ColumnFormat.Encoder file =
            parquet().begin(OutputStream.nullOutputStream(), types, List.of(), false);
        file.add(new long[types.size()], new byte[0], types.size());
        file.finish();
      }

      @Override
      public OutputStream compress(Output.Compression compression, OutputStream file)
          throws IOException {
        return Compression.valueOf(compression.name()).compress(file, Compression.Effort.FASTEST);
      }
    };
  }
}
