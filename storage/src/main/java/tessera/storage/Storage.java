package tessera.storage;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.SeekableByteChannel;
import tessera.api.Output;
import tessera.engine.port.ColumnFormat;
import tessera.engine.port.FileStore;
import tessera.engine.port.OutputServices;
import tessera.storage.compression.Compression;
import tessera.storage.links.LinkFiles;
import tessera.storage.links.LinkSource;
import tessera.storage.local.TemporaryFiles;
import tessera.storage.optional.OptionalLibraries;

/** Makes the real implementations of the engine's storage ports. */
public final class Storage {
  private static final FileStore FILES = new FilesByScheme();

  private Storage() {}

  /** Files at plain paths, {@code hdfs://} and {@code s3://}. Connects on first use. */
  public static FileStore files() {
    return FILES;
  }

  /** Links from the files of any store, and from {@code generated:} graphs. */
  public static LinkSource links(FileStore files) {
    return new LinkFiles(files);
  }

  /** Formats and temporary files for results. A library is loaded when its first file begins. */
  public static OutputServices output() {
    return new OutputServices() {
      @Override
      public ColumnFormat parquet() {
        return (file, columns, names) ->
            OptionalLibraries.instance(ColumnFormat.class, "tessera.storage.parquet.ParquetResults")
                .begin(file, columns, names);
      }

      @Override
      public OutputStream compress(Output.Compression compression, OutputStream file)
          throws IOException {
        return Compression.valueOf(compression.name()).compress(file, Compression.Effort.FASTEST);
      }

      @Override
      public SeekableByteChannel temporaryFile() throws IOException {
        return TemporaryFiles.open();
      }
    };
  }
}
