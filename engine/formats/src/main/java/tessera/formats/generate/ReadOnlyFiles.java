package tessera.formats.generate;

import java.util.List;
import java.util.Map;
import tessera.api.BadInputException;
import tessera.core.spi.FileStore;

/** A store of made-up files, which has no directories and cannot be changed. */
public interface ReadOnlyFiles extends FileStore {
  @Override
  default List<Entry> list(String directory) {
    return List.of();
  }

  @Override
  default void makeDirectory(String directory) {
    throw readOnly(directory);
  }

  @Override
  default Writer create(String location) {
    throw readOnly(location);
  }

  @Override
  default void move(Map<String, String> targets) {
    throw readOnly(String.join(", ", targets.values()));
  }

  @Override
  default void delete(String location) {
    throw readOnly(location);
  }

  private static BadInputException readOnly(String location) {
    return new BadInputException(location + ": generated data can only be read");
  }
}
