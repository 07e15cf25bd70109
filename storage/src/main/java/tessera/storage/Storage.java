package tessera.storage;

import tessera.engine.port.ColumnFormat;
import tessera.engine.port.FileStore;
import tessera.storage.links.LinkFiles;
import tessera.storage.links.LinkSource;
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

  /** Results as Parquet. Its library is loaded when the first file begins. */
  public static ColumnFormat parquet() {
    return (file, columns) ->
        OptionalLibraries.instance(ColumnFormat.class, "tessera.storage.parquet.ParquetResults")
            .begin(file, columns);
  }
}
