package tessera.core.listing;

import java.io.IOException;
import java.util.Optional;
import java.util.ServiceLoader;
import tessera.core.spi.FileStore;

/**
 * Fixes the version at which a table with a log is read. The library that reads such tables lists
 * its implementation as a service.
 */
public interface TablePins {
  /**
   * All that is needed to find the table's present version again. Empty if the input is no table.
   */
  Optional<byte[]> pin(FileStore files, FileStore.Entry input) throws IOException;

  static TablePins installed() {
    return ServiceLoader.load(TablePins.class, TablePins.class.getClassLoader())
        .findFirst()
        .orElse((_, _) -> Optional.empty());
  }
}
