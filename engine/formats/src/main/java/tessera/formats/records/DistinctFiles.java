package tessera.formats.records;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import tessera.api.BadInputException;
import tessera.core.spi.FileStore;
import tessera.core.spi.FileStore.Entry;
import tessera.core.spi.FileStore.Identity;
import tessera.core.spi.InputRules;

/** Refuses a file that one input holds twice, under any names and in any stores. */
final class DistinctFiles {
  /** What all of a file's names share, whatever their connectors. */
  private record Likeness(String name, long bytes, long modifiedMillis) {}

  private record Found(String location, String store) {}

  private final FileStore files;
  private final Map<String, String> byKey = new HashMap<>();
  private final Map<Likeness, Found> byLikeness = new HashMap<>();

  DistinctFiles(FileStore files) {
    this.files = files;
  }

  /**
   * Throws if the file has been added before.
   *
   * @param resolved its location without symbolic links
   */
  void add(Entry file, String resolved) throws IOException {
    Identity identity =
        files.rules() == InputRules.FORMAT_5 ? Identity.of(resolved) : files.identityOf(file);
    // Earlier releases did not see behind a fallback of viewfs.
    boolean hidden = files.rules().isEarlier() && resolved.startsWith("viewfs:");
    String earlier = byKey.put(hidden ? resolved : identity.key(), file.location());
    if (earlier != null) {
      throw new BadInputException(
          earlier.equals(file.location())
              ? earlier + ": more than one --input holds this file, which would count it twice"
              : "%s and %s are one file, which would count twice; name inputs that hold it once"
                  .formatted(earlier, file.location()));
    }
    if (identity.modifiedMillis() == 0 || file.bytes() == 0 || files.rules().isEarlier()) {
      return;
    }
    String name = resolved.substring(resolved.lastIndexOf('/') + 1);
    Found alike =
        byLikeness.putIfAbsent(
            new Likeness(name, file.bytes(), identity.modifiedMillis()),
            new Found(file.location(), identity.store()));
    if (alike != null && !alike.store.equals(identity.store())) {
      throw new BadInputException(
          ("%s and %s have the same name, length and time, so they are one file, which would count"
                  + " twice; name inputs that hold it once")
              .formatted(alike.location, file.location()));
    }
  }
}
