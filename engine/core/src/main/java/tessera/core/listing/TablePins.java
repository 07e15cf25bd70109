package tessera.core.listing;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.ServiceLoader;
import tessera.core.spi.FileStore;

/**
 * Fixes the version at which a table with a log is read. The library that reads such tables lists
 * its implementation as a service.
 */
public interface TablePins {
  /** A commit may delete a file of the log between its listing and its reading. */
  int ATTEMPTS = 3;

  /**
   * All that is needed to find the table's present version again. Empty if the input is no table.
   */
  Optional<byte[]> pin(FileStore files, FileStore.Entry input) throws IOException;

  /** Where the rows of the table's present version lie. Empty if the input is no table. */
  default List<String> filesOf(FileStore files, FileStore.Entry input) throws IOException {
    return List.of();
  }

  static TablePins installed() {
    return ServiceLoader.load(TablePins.class, TablePins.class.getClassLoader())
        .findFirst()
        .orElse((_, _) -> Optional.empty());
  }
}
