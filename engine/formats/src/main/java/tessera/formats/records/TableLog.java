package tessera.formats.records;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;
import tessera.core.input.TablePart;
import tessera.core.spi.FileStore;
import tessera.formats.expressions.Expression;
import tessera.formats.optional.OptionalLibraries;

/** Reads the log of a table format. Its implementations are among the optional libraries. */
public interface TableLog {
  /**
   * Which rows are wanted.
   *
   * @param where files in which it is surely true of no row may be left out
   * @param since a snapshot; only the rows that were added after it are wanted
   */
  record Query(Optional<Expression> where, Optional<Long> since) {
    public static final Query ALL = new Query(Optional.empty(), Optional.empty());
  }

  /** A file of Parquet, with the size that the log gives it. */
  record File(String location, long bytes, TablePart part) {}

  /** What tells a table from one that is made anew in its directory. */
  record Identity(String directory, String id) {}

  /** The latest version that the store shows, in a form that later commits leave valid. */
  String pin(FileStore store, String table) throws IOException;

  /** The files of a pinned version. */
  List<File> plan(FileStore store, String table, String pin, Query query) throws IOException;

  /** Where that version's files lie, also those that {@link #plan} would refuse to read. */
  List<String> locations(FileStore store, String table, String pin) throws IOException;

  /** Empty if the numbers of its versions are random, and so tell that themselves. */
  default Optional<Identity> identityOf(FileStore store, String table, String pin)
      throws IOException {
    return Optional.empty();
  }

  /** Hands over the positions, from 0, in a deletion vector of this format. */
  void readVector(FileStore store, TablePart.Deletes vector, LongConsumer rows) throws IOException;

  static TableLog iceberg() {
    return OptionalLibraries.instance(TableLog.class, "tessera.formats.lake.IcebergLog");
  }

  static TableLog delta() {
    return OptionalLibraries.instance(TableLog.class, "tessera.formats.lake.DeltaLog");
  }
}
